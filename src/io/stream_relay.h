#pragma once

#include <cstddef>
#include <memory>
#include <span>
#include <vector>

#include "io/stream.h"
#include "io/uring_loop.h"

namespace walbd {

// Moves the system calls and the encryption of one loop's connections to other loops, which may run
// on other threads (journal/device-threads.md). The handlers stay on the owner's loop.
//
// It is created and destroyed while no thread runs the loops, and outlives its streams.
class StreamRelay {
 public:
  // The functions run on the network loops.
  struct MessageFormat {
    // Returns the size of the message that `bytes` start with, or of as much of it as is needed to
    // tell. The result is positive.
    size_t (*get_size)(ByteSpan bytes) = nullptr;
    // Optional. Returns the size of the payload that `message` ends with if it has verified that
    // payload, and otherwise 0. The owner's thread then need not read it: see OnVerifiedMessage.
    size_t (*verify_payload)(const Buffer& message) = nullptr;
  };

  StreamRelay(UringLoop& owner, std::span<UringLoop* const> network_loops, MessageFormat format);
  ~StreamRelay();

  // `accepted` belongs to the owner's loop and has not been used. Authenticate may be called on the
  // result only before SetHandler. The handler must consume every whole message, and gets no
  // OnSendQueueEmpty.
  std::unique_ptr<ByteStream> Relay(std::unique_ptr<Stream> accepted);

 private:
  class Lane;

  std::vector<std::unique_ptr<Lane>> lanes_;
};

}  // namespace walbd
