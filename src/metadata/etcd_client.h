#pragma once

#include <memory>

#include "base/result.h"
#include "io/event_loop.h"
#include "metadata/etcd_transport.h"
#include "metadata/key_value_store.h"

namespace walbd {

// Returns a client of etcd that runs on `loop`, over an EtcdTransport of its own.
Result<std::unique_ptr<KeyValueStore>> CreateEtcdClient(EventLoop& loop,
                                                        const EtcdOptions& options);

}  // namespace walbd
