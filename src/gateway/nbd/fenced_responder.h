#pragma once

#include "gateway/export_connection.h"
#include "gateway/nbd/protocol.h"
#include "io/event_loop.h"

namespace walbd::nbd {

// The transmission phase of a VM that has lost its volume. QEMU flushes each disk when it pauses or
// exits, and waits for the reply. Every completed write is durable, so a flush needs no volume. Any
// other request ends the connection without a reply, and QEMU sends it again on the next one.
//
// With `fails_requests`, such a request gets an I/O error instead. That lets the source of a
// completed migration exit although it writes a qcow2 header first.
class FencedResponder final : private StreamHandler {
 public:
  // `stream` outlives the responder. `on_finished` runs at most once, and must not destroy either.
  FencedResponder(Stream& stream, Features features, bool fails_requests,
                  Callback<Disconnection> on_finished);

 private:
  Consumption OnReceive(const Buffer& data) override;
  void OnSendQueueEmpty() override {}
  void OnClosed(const Error& /*error*/) override { Finish(); }
  void SendError(uint64_t cookie);
  void Finish(Disconnection disconnection = Disconnection::kInterrupted);

  Stream& stream_;
  const Features features_;
  const bool fails_requests_;
  uint64_t unread_payload_size_ = 0;  // Of the write `write_cookie_`, which will fail.
  uint64_t write_cookie_ = 0;
  Callback<Disconnection> on_finished_;
};

}  // namespace walbd::nbd
