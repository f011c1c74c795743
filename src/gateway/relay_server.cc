#include "gateway/relay_server.h"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <string>
#include <utility>

#include "gateway/relay_protocol.h"

namespace walbd::relay {
namespace {

constexpr size_t kMaxRequestLineSize = 64;

}  // namespace

// One connection, which lasts until its reply has been sent.
class Server::Call final : private StreamHandler {
 public:
  Call(Server& server, uint64_t id, std::unique_ptr<Stream> stream)
      : registry_(server.registry_),
        stream_(std::move(stream)),
        removal_timer_(server.loop_, [&server, id] { server.calls_.erase(id); }) {
    stream_->SetHandler(this);
  }

 private:
  Consumption OnReceive(const Buffer& data) override {
    const std::string_view text(reinterpret_cast<const char*>(data.data()), data.size());
    const size_t line_size = text.find('\n');
    if (line_size == std::string_view::npos && text.size() < kMaxRequestLineSize) {
      return {0, text.size() + 1};
    }
    stream_->SetReceivePaused(true);
    task_.Spawn(Answer(std::string(text.substr(0, std::min(line_size, kMaxRequestLineSize)))));
    return {data.size(), 1};
  }
  void OnSendQueueEmpty() override { removal_timer_.Defer(); }
  void OnClosed(const Error& /*error*/) override { removal_timer_.Defer(); }

  Task<Result<std::string>> RunRequest(std::string line) {
    const auto parse_process_id = [&](std::string_view verb, uint32_t& process_id) {
      return line.starts_with(verb) && absl::SimpleAtoi(line.substr(verb.size()), &process_id);
    };
    uint32_t process_id = 0;
    if (parse_process_id(kSaveRequest, process_id)) {
      co_return co_await registry_.SaveToken(process_id);
    }
    if (!parse_process_id(kLoadRequest, process_id)) {
      co_return MakeError(ErrorCode::kInvalidArgument, "expected 'save PID' or 'load PID'");
    }
    const Status status = co_await registry_.LoadToken(process_id);
    if (status) co_return "";
    if (status.error().code == ErrorCode::kUnavailable) co_return status.error().message;
    co_return std::unexpected(status.error());
  }

  Task<> Answer(std::string line) {
    const Result<std::string> result = co_await RunRequest(line);
    if (!result) spdlog::warn("refusing the relay's '{}': {}", line, result.error().message);
    std::string reply = fmt::format("{}{}", result ? kSuccessReply : kErrorReply,
                                    result ? *result : result.error().message);
    std::ranges::replace(reply, '\n', ' ');
    reply += '\n';
    stream_->Send(Buffer::CopyFrom({reinterpret_cast<const uint8_t*>(reply.data()), reply.size()}));
  }

  VmRegistry& registry_;
  std::unique_ptr<Stream> stream_;
  Timer removal_timer_;
  TaskGroup task_;
};

Server::Server(EventLoop& loop, VmRegistry& registry) : loop_(loop), registry_(registry) {}

Server::~Server() = default;

void Server::Accept(std::unique_ptr<Stream> stream) {
  const uint64_t id = next_call_id_++;
  calls_.emplace(id, std::make_unique<Call>(*this, id, std::move(stream)));
}

}  // namespace walbd::relay
