#pragma once

#include "io/event_loop.h"

namespace walbd::nbd {

// The transmission phase of a VM that has lost its volume. QEMU flushes each disk when it pauses or
// exits, and waits for the reply. Every completed write is durable, so a flush needs no volume. Any
// other request ends the connection without a reply, and QEMU sends it again on the next one.
class FlushResponder final : private StreamHandler {
 public:
  // `stream` outlives the responder. `on_finished` runs at most once, and must not destroy either.
  FlushResponder(Stream& stream, Callback<> on_finished);

 private:
  Consumption OnReceive(const Buffer& data) override;
  void OnSendQueueEmpty() override {}
  void OnClosed(const Error& /*error*/) override { Finish(); }
  void Finish();

  Stream& stream_;
  Callback<> on_finished_;
};

}  // namespace walbd::nbd
