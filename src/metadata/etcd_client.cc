#include "metadata/etcd_client.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>

#include <nlohmann/json.hpp>
#include <stdexcept>

#include "metadata/http_client.h"

namespace walbd {
namespace {

using Json = nlohmann::json;
using HeaderList = std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)>;

constexpr Duration kMaxConnectTimeout = 2s;
constexpr Duration kWatchCheckInterval = 5s;
constexpr long kKeepAliveSeconds = 5;
constexpr int kGrpcInvalidArgument = 3;
constexpr int kGrpcNotFound = 5;
constexpr int kGrpcResourceExhausted = 8;

// The gateway encodes bytes in base64 and 64-bit integers as strings, and omits fields that are
// zero, false or empty. The Parse functions throw on malformed input, and ParseReply catches.

int64_t ParseInteger(const Json& object, const char* field) {
  int64_t value = 0;
  if (!absl::SimpleAtoi(object.value(field, "0"), &value)) throw std::invalid_argument(field);
  return value;
}

std::string ParseBytes(const Json& object, const char* field) {
  std::string bytes;
  const auto text = object.find(field);
  if (text != object.end() && !absl::Base64Unescape(text->get_ref<const std::string&>(), &bytes)) {
    throw std::invalid_argument(field);
  }
  return bytes;
}

const Json& ParseArray(const Json& object, const char* field) {
  static const Json kEmptyArray = Json::array();
  const auto array = object.find(field);
  return array == object.end() ? kEmptyArray : *array;
}

Revision ParseRevision(const Json& reply) { return ParseInteger(reply.at("header"), "revision"); }

KeyValue ParseKeyValue(const Json& entry) {
  return {ParseBytes(entry, "key"), ParseBytes(entry, "value"),
          ParseInteger(entry, "mod_revision")};
}

// A streaming method nests its error in an object.
Error ParseError(const Json& reply) {
  const Json& error = reply.at("error").is_object() ? reply.at("error") : reply;
  const int grpc_code = error.value("code", error.value("grpc_code", 0));
  Error parsed{ErrorCode::kUnavailable, error.value("message", "unknown error")};
  if (grpc_code == kGrpcInvalidArgument) parsed.code = ErrorCode::kInvalidArgument;
  if (grpc_code == kGrpcNotFound) parsed.code = ErrorCode::kNotFound;
  if (grpc_code == kGrpcResourceExhausted && parsed.message.contains("space exceeded")) {
    parsed.code = ErrorCode::kNoSpace;
  }
  return parsed;
}

template <typename T>
using ReplyParser = Result<T> (*)(const Json&);

template <typename T>
Result<T> ParseReply(std::string_view text, ReplyParser<T> parse) {
  try {
    const Json reply = Json::parse(text);
    if (reply.contains("error")) return std::unexpected(ParseError(reply));
    return parse(reply);
  } catch (const std::exception&) {
    return MakeError(ErrorCode::kUnavailable, "malformed reply \"{}\"",
                     absl::CHexEscape(std::string(text.substr(0, 100))));
  }
}

Result<RangePage> ParseRangeReply(const Json& reply) {
  RangePage page{.has_more = reply.value("more", false), .revision = ParseRevision(reply)};
  for (const Json& entry : ParseArray(reply, "kvs")) page.entries.push_back(ParseKeyValue(entry));
  return page;
}

Result<Revision> ParseTransactionReply(const Json& reply) {
  const Revision revision = ParseRevision(reply);
  if (reply.value("succeeded", false)) return revision;
  return MakeError(ErrorCode::kConflict, "a compared key has changed");
}

Result<LeaseId> ParseGrantReply(const Json& reply) {
  const LeaseId lease_id = ParseInteger(reply, "ID");
  if (lease_id == 0) throw std::invalid_argument("ID");
  return lease_id;
}

Status ParseRenewalReply(const Json& reply) {
  if (ParseInteger(reply.at("result"), "TTL") > 0) return {};
  return MakeError(ErrorCode::kNotFound, "the lease has ended");
}

Status ParseRevocationReply(const Json& reply) {
  ParseRevision(reply);
  return {};
}

struct WatchReply {
  Revision revision = 0;
  std::vector<WatchEvent> events;
};

Result<WatchReply> ParseWatchReply(const Json& reply) {
  const Json& result = reply.at("result");
  if (result.value("canceled", false)) {
    return MakeError(ErrorCode::kUnavailable, "the watch was canceled or its revision compacted");
  }
  WatchReply parsed{.revision = ParseRevision(result)};
  for (const Json& event : ParseArray(result, "events")) {
    KeyValue entry = ParseKeyValue(event.at("kv"));
    WatchEvent& added = parsed.events.emplace_back(std::move(entry.key));
    added.revision = entry.revision;
    if (event.value("type", "PUT") == "PUT") added.value = std::move(entry.value);
  }
  return parsed;
}

Json FormatTransaction(const Transaction& transaction) {
  Json request{{"compare", Json::array()}, {"success", Json::array()}};
  for (const Comparison& comparison : transaction.comparisons) {
    request["compare"].push_back({{"key", absl::Base64Escape(comparison.key)},
                                  {"target", "MOD"},
                                  {"result", "EQUAL"},
                                  {"mod_revision", std::to_string(comparison.revision)}});
  }
  for (const Mutation& mutation : transaction.mutations) {
    Json operation{{"key", absl::Base64Escape(mutation.key)}};
    if (mutation.value) {
      operation["value"] = absl::Base64Escape(*mutation.value);
      operation["lease"] = std::to_string(mutation.lease_id);
    }
    const char* kind = mutation.value ? "request_put" : "request_delete_range";
    request["success"].push_back({{kind, std::move(operation)}});
  }
  return request;
}

class EtcdClient final : public KeyValueStore {
 public:
  EtcdClient(EtcdOptions options, HeaderList headers, std::unique_ptr<HttpClient> http)
      : options_(std::move(options)), headers_(std::move(headers)), http_(std::move(http)) {}

  EventLoop& GetLoop() const override { return http_->GetLoop(); }

  Task<Result<RangePage>> ReadRange(RangeRequest request) override {
    const Json body{{"key", absl::Base64Escape(request.begin_key)},
                    {"range_end", absl::Base64Escape(request.end_key)},
                    {"limit", request.max_entry_count}};
    return Call("kv/range", body.dump(), ParseRangeReply, Resend::kAlways);
  }

  Task<Result<Revision>> Commit(Transaction transaction) override {
    return Call("kv/txn", FormatTransaction(transaction).dump(), ParseTransactionReply,
                Resend::kIfUnsent);
  }

  Task<Result<LeaseId>> GrantLease(Duration time_to_live) override {
    const Json body{{"TTL", time_to_live / 1s}};
    return Call("lease/grant", body.dump(), ParseGrantReply, Resend::kAlways);
  }

  Task<Status> RenewLease(LeaseId lease_id) override {
    const Json body{{"ID", std::to_string(lease_id)}};
    return Call("lease/keepalive", body.dump(), ParseRenewalReply, Resend::kAlways);
  }

  Task<Status> RevokeLease(LeaseId lease_id) override {
    const Json body{{"ID", std::to_string(lease_id)}};
    return Call("lease/revoke", body.dump(), ParseRevocationReply, Resend::kAlways);
  }

  Task<Error> Watch(std::string prefix, Revision after_revision, WatchHandler on_event) override;

 private:
  enum class Resend : uint8_t { kAlways, kIfUnsent };

  template <typename T>
  Task<Result<T>> Call(const char* method, std::string body, ReplyParser<T> parse, Resend resend);

  const std::string& GetEndpoint(uint64_t failover_count) const {
    return options_.endpoints[failover_count % options_.endpoints.size()];
  }
  Error AddEndpoint(uint64_t failover_count, const Error& error) const {
    return {error.code, fmt::format("etcd at {}: {}", GetEndpoint(failover_count), error.message)};
  }

  const EtcdOptions options_;
  HeaderList headers_;
  std::unique_ptr<HttpClient> http_;
  uint64_t failover_count_ = 0;  // It selects the endpoint in use.
};

template <typename T>
Task<Result<T>> EtcdClient::Call(const char* method, std::string body, ReplyParser<T> parse,
                                 Resend resend) {
  for (size_t attempt = 1;; ++attempt) {
    const uint64_t failover_count = failover_count_;
    HttpPost post(*http_, fmt::format("{}/v3/{}", GetEndpoint(failover_count), method), body,
                  options_.request_timeout);
    while (!post.IsFinished()) co_await post.WaitForProgress();
    const Status transfer = post.GetResult();
    Result<T> result =
        transfer ? ParseReply(post.GetResponse(), parse) : std::unexpected(transfer.error());
    if (result) co_return result;
    const bool is_transient = IsTransient(result.error());
    if (is_transient && failover_count_ == failover_count) ++failover_count_;
    if (!is_transient || attempt == options_.endpoints.size() ||
        (resend == Resend::kIfUnsent && post.WasRequestSent())) {
      co_return std::unexpected(AddEndpoint(failover_count, result.error()));
    }
  }
}

Task<Error> EtcdClient::Watch(std::string prefix, Revision after_revision, WatchHandler on_event) {
  Json body;
  body["create_request"]["key"] = absl::Base64Escape(prefix);
  body["create_request"]["range_end"] = absl::Base64Escape(GetPrefixEnd(prefix));
  body["create_request"]["start_revision"] = std::to_string(after_revision + 1);
  const uint64_t failover_count = failover_count_;
  HttpPost post(*http_, GetEndpoint(failover_count) + "/v3/watch", body.dump(), std::nullopt);
  // A paused server keeps the stream open and silent, but other requests to it time out.
  while (!post.IsFinished() && failover_count_ == failover_count) {
    co_await post.WaitForProgress(kWatchCheckInterval);
    std::string_view unparsed = post.GetResponse();
    for (size_t end = unparsed.find('\n'); end != std::string::npos; end = unparsed.find('\n')) {
      const Result<WatchReply> reply = ParseReply(unparsed.substr(0, end), ParseWatchReply);
      if (!reply) co_return AddEndpoint(failover_count, reply.error());
      // etcd accepts a watch from a future revision, as after a restore from a snapshot.
      if (reply->revision < after_revision) {
        co_return AddEndpoint(failover_count, {ErrorCode::kUnavailable, "its revision went back"});
      }
      for (const WatchEvent& event : reply->events) on_event(event);
      unparsed.remove_prefix(end + 1);
    }
    post.GetResponse().erase(0, post.GetResponse().size() - unparsed.size());
  }
  co_return AddEndpoint(failover_count, {ErrorCode::kUnavailable, "the watch lost its connection"});
}

Status ValidateEndpoint(const std::string& endpoint) {
  const std::unique_ptr<CURLU, decltype(&curl_url_cleanup)> url(curl_url(), curl_url_cleanup);
  if ((endpoint.starts_with("http://") || endpoint.starts_with("https://")) &&
      curl_url_set(url.get(), CURLUPART_URL, endpoint.c_str(), 0) == CURLUE_OK) {
    return {};
  }
  return MakeError(ErrorCode::kInvalidArgument,
                   "etcd endpoint \"{}\" is not http://HOST:PORT or https://HOST:PORT", endpoint);
}

CURL* CreateTransferTemplate(const EtcdOptions& options, curl_slist* headers) {
  CURL* easy = curl_easy_init();
  WALBD_CHECK(easy != nullptr);
  curl_easy_setopt(easy, CURLOPT_PROXY, "");
  curl_easy_setopt(easy, CURLOPT_NOSIGNAL, 1L);
  // Without it, aborting a transfer blocks until its name lookup has finished.
  curl_easy_setopt(easy, CURLOPT_QUICK_EXIT, 1L);
  // Over TLS, etcd hands HTTP/2 connections to gRPC.
  curl_easy_setopt(easy, CURLOPT_HTTP_VERSION, long{CURL_HTTP_VERSION_1_1});
  curl_easy_setopt(easy, CURLOPT_HTTPHEADER, headers);
  curl_easy_setopt(easy, CURLOPT_CONNECTTIMEOUT_MS,
                   static_cast<long>(std::min(options.request_timeout, kMaxConnectTimeout) / 1ms));
  curl_easy_setopt(easy, CURLOPT_TCP_KEEPALIVE, 1L);
  curl_easy_setopt(easy, CURLOPT_TCP_KEEPIDLE, kKeepAliveSeconds);
  curl_easy_setopt(easy, CURLOPT_TCP_KEEPINTVL, kKeepAliveSeconds);
  const auto set_path = [easy](CURLoption option, const std::string& path) {
    if (!path.empty()) curl_easy_setopt(easy, option, path.c_str());
  };
  set_path(CURLOPT_CAINFO, options.ca_file);
  set_path(CURLOPT_SSLCERT, options.certificate_file);
  set_path(CURLOPT_SSLKEY, options.key_file);
  if (!options.ca_file.empty()) curl_easy_setopt(easy, CURLOPT_CAPATH, nullptr);
  return easy;
}

}  // namespace

Result<std::unique_ptr<KeyValueStore>> CreateEtcdClient(UringLoop& loop, EtcdOptions options) {
  if (options.endpoints.empty()) {
    return MakeError(ErrorCode::kInvalidArgument, "no etcd endpoint is configured");
  }
  for (std::string& endpoint : options.endpoints) {
    if (Status valid = ValidateEndpoint(endpoint); !valid) return std::unexpected(valid.error());
    if (endpoint.ends_with('/')) endpoint.pop_back();
  }
  // A member that is cut off from its cluster then fails requests and ends watches at once.
  HeaderList headers(curl_slist_append(nullptr, "Grpc-Metadata-hasleader: true"),
                     curl_slist_free_all);
  WALBD_CHECK(curl_slist_append(headers.get(), "Content-Type: application/json") != nullptr);
  Result<std::unique_ptr<HttpClient>> http =
      HttpClient::Create(loop, CreateTransferTemplate(options, headers.get()));
  if (!http) return std::unexpected(http.error());
  return std::make_unique<EtcdClient>(std::move(options), std::move(headers), std::move(*http));
}

}  // namespace walbd
