#include "api/http_server.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstring>
#include <nlohmann/json.hpp>
#include <utility>

#include "admin/error_contract.h"

namespace walbd::api {
namespace {

constexpr size_t kMaxHttpConnectionCount = 1024;
// From the connection, or from the first byte of a later request, to the request's last byte.
constexpr Duration kHttpRequestTimeout = 5s;
// From a response to the next request.
constexpr Duration kHttpIdleTimeout = 120s;
// Closing a connection with unread bytes resets it, and the client would miss the response.
constexpr Duration kHttpLingerTimeout = 1s;
constexpr Duration kProbePollInterval = 1ms;
constexpr Duration kProbeTimeout = 10s;
// Go's TLS library ends a connection after more consecutive empty records, and OpenSSL after 32.
constexpr size_t kMaxConsecutiveProbeCount = 16;
// Every response begins with it, so a byte of it can separate two series of probes.
constexpr std::string_view kResponsePrefix = "HTTP/1.1 ";

std::string FormatErrorBody(ErrorCode code, const std::string& message) {
  const nlohmann::json json = {
      {"error", {{"code", GetErrorContract(code).code}, {"message", message}}}};
  return json.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) + "\n";
}

std::string FormatResponse(const HttpResponse& response, bool keeps_connection, bool omits_body) {
  std::string text = fmt::format("{}{} {}\r\n", kResponsePrefix, response.status,
                                 GetReasonPhrase(response.status));
  if (!response.body.empty()) {
    text += fmt::format("Content-Type: application/json\r\nContent-Length: {}\r\n",
                        response.body.size());
  }
  if (!response.allowed_methods.empty()) text += "Allow: " + response.allowed_methods + "\r\n";
  if (!keeps_connection) text += "Connection: close\r\n";
  return text + "\r\n" + (omits_body ? "" : response.body);
}

}  // namespace

HttpResponse MakeErrorResponse(const Error& error) {
  return {GetErrorContract(error.code).http_status, FormatErrorBody(error.code, error.message)};
}

HttpResponse MakeErrorResponse(const HttpError& error) {
  // Not `not_found`, which a client would take for a deleted volume.
  return {error.status, FormatErrorBody(ErrorCode::kInvalidArgument, error.message),
          error.allowed_methods};
}

class HttpServer::Connection final : public StreamHandler {
 public:
  Connection(HttpServer& server, uint64_t id, std::unique_ptr<Stream> stream)
      : server_(server),
        stream_(std::move(stream)),
        close_timer_(server.loop_, [&server, id] { server.connections_.erase(id); }) {
    stream_->Authenticate(
        {.is_server = true, .accepted_roles = server.accepted_roles_, .protocol = "http/1.1"});
    stream_->SetHandler(this);
    close_timer_.Start(kHttpRequestTimeout);
  }

  // Whether it has sent nothing since its handshake, which may be incomplete.
  bool IsNew() const { return state_ == State::kNew; }

  Consumption OnReceive(const Buffer& data) override {
    if (state_ == State::kRefused) return {data.size()};
    state_ = State::kReceiving;
    close_timer_.StartOrKeepEarlier(kHttpRequestTimeout);
    auto progress = parser_.Parse({reinterpret_cast<const char*>(data.data()), data.size()});
    if (!progress) {
      server_.loop_.CountEvent("api.malformed_request");
      SendText(FormatResponse(MakeErrorResponse(progress.error()), /*keeps_connection=*/false,
                              /*omits_body=*/false));
      state_ = State::kRefused;
      close_timer_.Start(kHttpLingerTimeout);
      return {data.size()};
    }
    if (progress->expects_continue) SendText("HTTP/1.1 100 Continue\r\n\r\n");
    if (!progress->request)
      return {progress->consumed_bytes, data.size() - progress->consumed_bytes + 1};
    state_ = State::kHandling;
    close_timer_.Stop();
    stream_->SetReceivePaused(true);
    request_task_.Spawn(HandleRequest(std::move(*progress->request)));
    return {progress->consumed_bytes};
  }

  void OnSendQueueEmpty() override {
    if (state_ == State::kSendingLast) close_timer_.Start(Duration::zero());
    if (state_ != State::kSending) return;
    state_ = State::kReceiving;
    stream_->SetReceivePaused(false);
  }

  void OnClosed(const Error& error) override {
    if (error.code == ErrorCode::kPermissionDenied)
      server_.loop_.CountEvent("api.certificate_refused");
    spdlog::debug("API connection closed: {}", error.message);
    if (std::exchange(state_, State::kClosed) != State::kHandling)
      close_timer_.Start(Duration::zero());
  }

 private:
  enum class State : uint8_t {
    kNew,
    kReceiving,
    kHandling,
    kSending,
    kSendingLast,
    kRefused,
    kClosed
  };

  void SendText(std::string_view text) {
    std::memcpy(stream_->AllocateSendBytes(text.size()), text.data(), text.size());
  }

  // Keeps the next probe within the client's limit of empty records. Returns false if it cannot.
  bool ReserveProbe() {
    if (consecutive_probe_count_ == kMaxConsecutiveProbeCount) {
      if (sent_prefix_size_ == kResponsePrefix.size()) return false;
      SendText(kResponsePrefix.substr(sent_prefix_size_++, 1));
      consecutive_probe_count_ = 0;
    }
    ++consecutive_probe_count_;
    return true;
  }

  Task<Status> ConfirmClientIsWaiting() {
    EventLoop& loop = server_.loop_;
    const TimePoint deadline = loop.GetTime() + kProbeTimeout;
    bool is_probing = server_.has_remote_clients_ && stream_->StartProbe();
    if (is_probing && state_ != State::kClosed && !ReserveProbe()) {
      co_return MakeError(ErrorCode::kUnavailable,
                          "concurrent changes have outdated too many attempts; repeat the request");
    }
    while (is_probing && state_ != State::kClosed && loop.GetTime() < deadline) {
      is_probing = !stream_->PollProbe();
      if (is_probing) co_await Sleep(loop, kProbePollInterval);
    }
    if (!is_probing && state_ != State::kClosed && !stream_->HasPeerClosed()) co_return Status();
    loop.CountEvent("api.abandoned_request_stopped");
    co_return MakeError(ErrorCode::kUnavailable,
                        "the client has closed its connection or is unreachable, so the request "
                        "makes no further change");
  }

  Task<> HandleRequest(HttpRequest request) {
    const bool keeps_connection = request.keeps_connection;
    const bool omits_body = request.method == "HEAD";
    HttpClient client{stream_->GetPeerIdentity(),
                      std::bind_front(&Connection::ConfirmClientIsWaiting, this)};
    Task<HttpResponse> handling = server_.handler_(std::move(client), std::move(request));
    const HttpResponse response = co_await std::move(handling);
    if (state_ == State::kClosed) co_return close_timer_.Start(Duration::zero());
    const std::string text = FormatResponse(response, keeps_connection, omits_body);
    SendText(std::string_view(text).substr(std::exchange(sent_prefix_size_, 0)));
    consecutive_probe_count_ = 0;
    state_ = keeps_connection ? State::kSending : State::kSendingLast;
    close_timer_.Start(kHttpIdleTimeout);
  }

  HttpServer& server_;
  std::unique_ptr<Stream> stream_;
  RequestParser parser_;
  State state_ = State::kNew;
  size_t consecutive_probe_count_ = 0;
  size_t sent_prefix_size_ = 0;  // The bytes of the next response that ReserveProbe has sent.
  Timer close_timer_;            // Destroys this object. It is stopped only in state kHandling.
  TaskGroup request_task_;
};

HttpServer::HttpServer(EventLoop& loop, RoleSet accepted_roles, Handler handler)
    : loop_(loop), accepted_roles_(accepted_roles), handler_(std::move(handler)) {}

HttpServer::~HttpServer() = default;

Status HttpServer::Listen(const std::string& address) {
  Result<std::unique_ptr<Listener>> listener =
      loop_.Listen(address, std::bind_front(&HttpServer::Accept, this));
  if (!listener) return std::unexpected(listener.error());
  listener_ = std::move(*listener);
  has_remote_clients_ = !address.starts_with("127.");
  return {};
}

void HttpServer::Accept(std::unique_ptr<Stream> stream) {
  if (connections_.size() >= kMaxHttpConnectionCount) {
    loop_.CountEvent("api.connection_limit_reached");
    // Peers without a certificate must not keep the clients out.
    const auto oldest =
        std::ranges::find_if(connections_, [](const auto& entry) { return entry.second->IsNew(); });
    if (oldest == connections_.end()) return;
    connections_.erase(oldest);
  }
  const uint64_t id = next_connection_id_++;
  connections_[id] = std::make_unique<Connection>(*this, id, std::move(stream));
}

}  // namespace walbd::api
