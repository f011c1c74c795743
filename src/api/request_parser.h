#pragma once

#include <cstddef>
#include <expected>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

namespace walbd::api {

inline constexpr size_t kMaxHeaderBytes = 8192;
inline constexpr size_t kMaxBodyBytes = 65536;

struct HttpRequest {
  std::string method;
  std::string target;  // The path and the query, still percent-encoded.
  std::string body;
  bool keeps_connection = false;
};

// A request that HTTP itself rules out, or that no operation matches.
struct HttpError {
  int status = 0;
  std::string message;
  std::string allowed_methods;  // For status 405.
};

// Parses the HTTP/1 requests of one connection from untrusted bytes. It refuses a request as soon
// as its header or its declared length exceeds the limits above.
class RequestParser {
 public:
  struct Progress {
    size_t consumed_bytes = 0;
    std::optional<HttpRequest> request;  // Absent if more bytes are needed.
    bool expects_continue = false;  // The client waits for status 100 before it sends the body.
  };

  RequestParser();
  ~RequestParser();

  // `bytes` starts at the first byte that was not consumed. It must not be called after an error.
  std::expected<Progress, HttpError> Parse(std::string_view bytes);

 private:
  struct State;

  std::unique_ptr<State> state_;  // Of the current request.
};

// Returns, for example, "Not Found".
std::string GetReasonPhrase(int status);

}  // namespace walbd::api
