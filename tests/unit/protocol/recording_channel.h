#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "protocol/channel.h"

namespace walbd {

// Owns a channel, records its events, and destroys it when it fails.
struct RecordingChannel final : Channel::Handler {
  RecordingChannel(EventLoop& loop, std::unique_ptr<Stream> stream)
      : channel(std::make_unique<Channel>(loop, std::move(stream), *this)) {}

  void OnMessage(uint64_t tag, Message& message) override {
    messages.emplace_back(tag, message);
    if (on_message) on_message(tag, message);
  }
  void OnFailed(const Error& failure) override {
    error = failure;
    channel.reset();
  }

  std::unique_ptr<Channel> channel;
  std::function<void(uint64_t, Message&)> on_message;
  std::vector<std::pair<uint64_t, Message>> messages;
  std::optional<Error> error;
};

}  // namespace walbd
