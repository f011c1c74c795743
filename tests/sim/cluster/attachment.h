#pragma once

#include <memory>
#include <string>

#include "tests/sim/cluster/host.h"
#include "writer/writer.h"

namespace walbd::sim {

// The way in which a client reaches a volume. Destroying it detaches.
class Attachment {
 public:
  // They run from the event loop. `on_stopped` may destroy the attachment.
  struct Callbacks {
    Callback<> on_attached;
    Callback<Error> on_stopped;
  };

  virtual ~Attachment() = default;

  // Valid after on_attached.
  virtual Volume& GetVolume() = 0;
  // Null unless the attachment has a writer of its own, and has created it.
  virtual Writer* GetWriter() { return nullptr; }
  virtual std::string DescribeState() const = 0;
  // See Writer::EndAttachment.
  virtual void EndAttachment(Callback<> done) { done(); }
};

// Looks the volume up and creates a Writer for it in the process of `gateway`.
std::unique_ptr<Attachment> AttachWithWriter(Host& gateway, std::string volume_name,
                                             AttachMode mode, Attachment::Callbacks callbacks,
                                             bool expects_writes = true);
// `options` lacks the layout and the gateway's name.
std::unique_ptr<Attachment> AttachWithWriter(Host& gateway, std::string volume_name,
                                             WriterOptions options);

// Connects to the NBD server at `address`. It counts as attached once a first read has completed.
// Its volume does not support GetAllocation.
std::unique_ptr<Attachment> AttachWithNbd(EventLoop& guest_loop, const std::string& address,
                                          const std::string& volume_name,
                                          Attachment::Callbacks callbacks);

}  // namespace walbd::sim
