#pragma once

// The sessions that a writer runs on its own behalf. `outer` outlives them.

#include <memory>

#include "writer/writer.h"

namespace walbd {

// Like Writer::Create, but the session never starts in standby.
std::unique_ptr<Writer> CreateDirectWriter(StoreClient& client, WriterOptions options);

// Returns options with the identity of `outer`, which forward is_vm_gone and on_layout_doubtful.
WriterOptions DeriveOptions(WriterOptions& outer, AttachMode mode, AttachPurpose purpose);

// Returns the session that implements Writer::EndAttachment.
std::unique_ptr<Writer> CreateReleaseWriter(StoreClient& client, WriterOptions& outer,
                                            Callback<> done);

}  // namespace walbd
