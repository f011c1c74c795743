#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "io/stream.h"

namespace walbd {

// Owns a stream and records its events. It consumes every byte unless `on_receive` is set.
struct RecordingHandler final : StreamHandler {
  void Attach(std::unique_ptr<Stream> attached) {
    stream = std::move(attached);
    stream->SetHandler(this);
  }

  Consumption OnReceive(const Buffer& data) override {
    ++receive_count;
    const Consumption consumption = on_receive ? on_receive(data) : Consumption{data.size(), 0};
    bytes.insert(bytes.end(), data.data(), data.data() + consumption.consumed_bytes);
    return consumption;
  }
  void OnSendQueueEmpty() override {
    ++empty_queue_count;
    if (on_send_queue_empty) on_send_queue_empty();
  }
  void OnClosed(const Error& closing_error) override {
    WALBD_CHECK(!error);
    error = closing_error;
  }

  std::unique_ptr<Stream> stream;
  std::function<Consumption(const Buffer&)> on_receive;
  std::function<void()> on_send_queue_empty;
  std::vector<uint8_t> bytes;
  int receive_count = 0;
  int empty_queue_count = 0;
  std::optional<Error> error;
};

}  // namespace walbd
