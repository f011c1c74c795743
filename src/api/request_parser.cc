#include "api/request_parser.h"

#include <fmt/core.h>

#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>
#include <utility>

namespace walbd::api {
namespace {

namespace http = boost::beast::http;

// Beast limits neither the extensions of a chunk nor the trailer.
constexpr size_t kMaxRequestBytes = 2 * (kMaxHeaderBytes + kMaxBodyBytes);

HttpError DescribeParseError(const boost::beast::error_code& error) {
  if (error == http::error::header_limit) {
    return {431, fmt::format("the request's header exceeds {} bytes", kMaxHeaderBytes)};
  }
  if (error == http::error::body_limit) {
    return {413, fmt::format("the request's body exceeds {} bytes", kMaxBodyBytes)};
  }
  return {400, "malformed HTTP request: " + error.message()};
}

}  // namespace

struct RequestParser::State {
  State() {
    parser.header_limit(kMaxHeaderBytes);
    parser.body_limit(kMaxBodyBytes);
  }

  http::request_parser<http::string_body> parser;
  size_t consumed_bytes = 0;
};

RequestParser::RequestParser() : state_(std::make_unique<State>()) {}

RequestParser::~RequestParser() = default;

std::expected<RequestParser::Progress, HttpError> RequestParser::Parse(std::string_view bytes) {
  auto& parser = state_->parser;
  const bool had_header = parser.is_header_done();
  const std::string_view allowed_bytes = bytes.substr(0, kMaxRequestBytes - state_->consumed_bytes);
  Progress progress;
  while (!parser.is_done() && progress.consumed_bytes < allowed_bytes.size()) {
    const std::string_view rest = allowed_bytes.substr(progress.consumed_bytes);
    boost::beast::error_code error;
    try {
      progress.consumed_bytes += parser.put(boost::asio::buffer(rest.data(), rest.size()), error);
    } catch (const std::length_error&) {  // A field of the trailer exceeds 64 KiB.
      error = http::error::header_limit;
    }
    if (error == http::error::need_more) break;
    if (error) return std::unexpected(DescribeParseError(error));
  }
  state_->consumed_bytes += progress.consumed_bytes;
  if (!parser.is_done()) {
    if (allowed_bytes.size() < bytes.size()) {
      return std::unexpected(DescribeParseError(http::error::body_limit));
    }
    progress.expects_continue =
        !had_header && parser.is_header_done() && parser.get().count(http::field::expect) > 0;
    return progress;
  }
  auto& message = parser.get();
  // Beast would take the body of any other coding for the next request.
  if (message.count(http::field::transfer_encoding) > 0 && !parser.chunked()) {
    return std::unexpected(DescribeParseError(http::error::bad_transfer_encoding));
  }
  progress.request = {std::string(message.method_string()), std::string(message.target()),
                      std::move(message.body()), message.version() > 10 && parser.keep_alive()};
  state_ = std::make_unique<State>();
  return progress;
}

std::string GetReasonPhrase(int status) {
  return std::string(http::obsolete_reason(static_cast<http::status>(status)));
}

}  // namespace walbd::api
