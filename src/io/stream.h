#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string_view>

#include "base/buffer.h"
#include "base/result.h"
#include "io/peer_identity.h"
#include "io/role.h"

namespace walbd {

// Callbacks run from the event loop, never inside a Stream method. Any of them may destroy the
// stream.
class StreamHandler {
 public:
  struct Consumption {
    size_t consumed_bytes = 0;
    // OnReceive is next called when this many unconsumed bytes, and at least one, have arrived.
    size_t required_bytes = 0;
  };

  virtual ~StreamHandler() = default;

  // `data` is every unconsumed byte, contiguous. The handler may keep slices of it.
  virtual Consumption OnReceive(const Buffer& data) = 0;
  // Bytes have arrived, but fewer than OnReceive requires. It must not use or destroy the stream.
  virtual void OnPartialReceive() {}
  // The send queue has become empty.
  virtual void OnSendQueueEmpty() {}
  // The connection failed or the peer closed it. This is the last callback.
  virtual void OnClosed(const Error& error) = 0;
};

struct AuthenticationOptions {
  bool is_server = false;
  RoleSet accepted_roles;     // The peer's certificate must have one of them.
  std::string_view protocol;  // A string literal: the ALPN name of what follows the handshake.
  // If the peer is on this host and allows it too, TLS ends after the handshake.
  bool allows_local_plaintext = false;
};

// A reliable, ordered byte stream. Destroying it closes the connection and drops queued bytes.
class Stream {
 public:
  virtual ~Stream() = default;

  // Starts receiving, or replaces the handler.
  virtual void SetHandler(StreamHandler* handler) = 0;

  // Queues `data` without copying it. Everything queued during one iteration of the event loop is
  // sent together at its end. Bytes queued on a closed stream are dropped.
  virtual void Send(Buffer data) = 0;
  // Queues `size` bytes, which the caller fills in before its next call on any stream.
  virtual uint8_t* AllocateSendBytes(size_t size) = 0;
  virtual size_t GetQueuedBytes() const = 0;

  // Starts mutual TLS with the process's certificate. Bytes queued so far leave in plaintext, and
  // later ones after the handshake. A failure is reported through OnClosed. It is called at most
  // once, when the handler has consumed every received byte or is about to.
  virtual void Authenticate(const AuthenticationOptions& options) = 0;
  // Valid once OnReceive has delivered bytes that followed Authenticate.
  virtual const PeerIdentity& GetPeerIdentity() const = 0;

  // While paused, OnReceive is not called and the peer is eventually blocked.
  virtual void SetReceivePaused(bool paused) = 0;
  // True if the peer has closed its end, even if bytes that it sent earlier are still unread.
  virtual bool HasPeerClosed() const = 0;
  // True if the peer cannot receive either. For a remote peer, only a later call may show that.
  virtual bool PollPeerHangUp() { return HasPeerClosed(); }
  // On a Unix socket, both of the above are always exact.
  virtual bool IsUnixSocket() const { return false; }
  // Returns nothing unless the connection is encrypted.
  virtual std::optional<PeerIdentity> GetTlsPeer() const { return std::nullopt; }

  // The network can delay a remote peer's close for any time. A probe makes HasPeerClosed exact as
  // of the call of StartProbe, which returns false if this stream needs none. Call PollProbe until
  // it returns true. It finishes only once everything that is sent meanwhile has been delivered.
  virtual bool StartProbe() { return false; }
  virtual bool PollProbe() { return true; }

  // Returns the id of the process that connected a Unix socket, or 0 for any other stream and for a
  // process outside this PID namespace. Must be called before Authenticate.
  virtual uint32_t GetPeerProcessId() const { return 0; }
};

// Accepts connections until it is destroyed.
class Listener {
 public:
  virtual ~Listener() = default;
};

}  // namespace walbd
