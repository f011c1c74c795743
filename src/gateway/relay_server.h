#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <memory>

#include "gateway/vm_registry.h"
#include "io/event_loop.h"

namespace walbd::relay {

// Answers the requests of relay_protocol.h.
class Server {
 public:
  // `registry` outlives the server.
  Server(EventLoop& loop, VmRegistry& registry);
  Server(const Server&) = delete;
  Server& operator=(const Server&) = delete;
  ~Server();

  void Accept(std::unique_ptr<Stream> stream);

 private:
  class Call;

  EventLoop& loop_;
  VmRegistry& registry_;
  uint64_t next_call_id_ = 0;
  absl::btree_map<uint64_t, std::unique_ptr<Call>> calls_;
};

}  // namespace walbd::relay
