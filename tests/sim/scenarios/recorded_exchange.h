#pragma once

#include <vector>

#include "protocol/store_client.h"

namespace walbd::sim {

// One exchange, which keeps what the store sends.
struct RecordedExchange final : Exchange::Handler {
  RecordedExchange(StoreClient& client, const StoreAddress& store)
      : exchange(client, store, *this) {}

  void OnMessage(Message& message) override { replies.push_back(message); }
  void OnBroken(const Error& /*error*/) override { is_broken = true; }

  template <typename Reply>
  std::vector<Reply> ListReplies() const {
    std::vector<Reply> typed;
    for (const Message& reply : replies) {
      if (const auto* match = std::get_if<Reply>(&reply)) typed.push_back(*match);
    }
    return typed;
  }

  std::vector<Message> replies;
  bool is_broken = false;
  Exchange exchange;
};

}  // namespace walbd::sim
