#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <deque>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "gateway/export_provider.h"
#include "gateway/nbd/negotiation.h"
#include "io/event_loop.h"

namespace walbd::nbd {

// Accepts NBD connections and negotiates with them. A connection that has chosen an export belongs
// to that export, and is unaffected by the destruction of the server.
class Server {
 public:
  // A client that must start TLS is closed if this many more have connected before it does.
  static constexpr size_t kMaxAwaitingTlsCount = 1024;

  // `provider` outlives the server.
  Server(EventLoop& loop, ExportProvider& provider) : loop_(loop), provider_(provider) {}
  Server(const Server&) = delete;
  Server& operator=(const Server&) = delete;

  // Fails unless `address` passes ValidateListenAddress and is free.
  Status Listen(const std::string& address);
  // See Resumer. It must precede the first iteration of the loop after Listen.
  void ResumeConnection(SavedConnection saved) { resumer_.ResumeConnection(std::move(saved)); }
  Task<> WaitUntilResumed(Duration timeout) { return resumer_.WaitUntilResumed(timeout); }

 private:
  void Accept(bool requires_tls, std::unique_ptr<Stream> stream);

  EventLoop& loop_;
  ExportProvider& provider_;
  Resumer resumer_{loop_, provider_};
  uint64_t next_negotiation_id_ = 0;
  absl::btree_map<uint64_t, std::unique_ptr<Negotiation>> negotiations_;
  std::deque<uint64_t> recent_remote_ids_;  // Of the last negotiations that required TLS.
  std::vector<std::unique_ptr<Listener>> listeners_;
};

// Refuses a wildcard address, which cannot be given to clients.
Status ValidateListenAddress(const std::string& address);
// False for a Unix socket or a loopback address, where TLS is optional.
bool RequiresTls(const std::string& address);

}  // namespace walbd::nbd
