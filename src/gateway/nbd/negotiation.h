#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/task.h"
#include "gateway/export_provider.h"
#include "gateway/nbd/fenced_responder.h"
#include "gateway/nbd/protocol.h"
#include "gateway/nbd/resumer.h"
#include "io/event_loop.h"

namespace walbd::nbd {

// The fixed newstyle handshake of one connection. It handles one option at a time, and reads the
// next when the replies have been sent. On success it passes the stream to the chosen export.
class Negotiation : private StreamHandler {
 public:
  // How long the client may take to send an option or to read its replies. Time spent waiting for
  // the provider does not count.
  static constexpr Duration kClientTimeout = 30s;
  static constexpr size_t kMaxOptionSize = 64 * kKiB;

  // With `requires_tls`, the client must start TLS first, within one kClientTimeout.
  // `on_finished` runs from the event loop, and destroys the negotiation.
  Negotiation(EventLoop& loop, std::unique_ptr<Stream> stream, ExportProvider& provider,
              Resumer& resumer, bool requires_tls, Callback<> on_finished);

  bool AwaitsTls() const { return awaits_tls_; }

 private:
  enum class State : uint8_t { kReceiving, kHandlingOption, kSendingReplies, kFinished };

  Consumption OnReceive(const Buffer& data) override;
  void OnSendQueueEmpty() override;
  void OnClosed(const Error& error) override;

  Consumption ReceiveClientFlags(const Buffer& data);
  Consumption ReceiveOption(const Buffer& data);
  // `unread_size` counts the received bytes that follow the option.
  void StartTls(size_t unread_size);
  Task<> HandleOption(Buffer data);
  Task<> DispatchOption(Buffer data);
  void RefuseWithoutTls();
  Task<> HandleExportName(Buffer data);
  Task<> HandleList(Buffer data);
  Task<> HandleInfoOrGo(Buffer data);
  void HandleStructuredReply(const Buffer& data);
  Task<> HandleMetaContext(Buffer data);
  // On success, the stream goes to the export when the current option has been handled.
  Task<Result<ExportInfo>> OpenExport(std::string name);

  bool IsFixedNewstyle() const { return (*client_flags_ & kHandshakeFixedNewstyle) != 0; }
  uint16_t GetTransmissionFlags(const ExportInfo& info) const;
  void SendReply(OptionReply type, const auto&... fields);
  void SendError(OptionReply type, std::string_view message);
  void SendProviderError(const Error& error);

  void OnTimeout();
  // Ends the connection without a reply.
  void Fail(std::string_view reason);
  void ScheduleFinish();
  void Finish();

  EventLoop& loop_;
  std::unique_ptr<Stream> stream_;
  const uint32_t process_id_;  // Of the client.
  ExportProvider& provider_;
  Resumer& resumer_;
  Callback<> on_finished_;
  bool awaits_tls_;  // TLS is required and has not started.
  bool has_tls_ = false;
  State state_ = State::kReceiving;
  std::optional<uint32_t> client_flags_;
  Option option_{};  // The last one received.
  Features features_;
  std::string context_export_name_;  // That for which `features_` has metadata contexts.
  std::string export_name_;          // Of `handle_`.
  std::unique_ptr<ExportHandle> handle_;
  std::optional<FencedResponder> fenced_responder_;  // Handles the stream in place of an export.
  Timer timeout_timer_;
  Timer finish_timer_;
  TaskGroup tasks_;
};

}  // namespace walbd::nbd
