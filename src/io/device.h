#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>

#include "base/buffer.h"
#include "base/result.h"
#include "base/units.h"

namespace walbd {

class Device;
class EventLoop;

// Creates a Device on the calling thread's loop. It may be called from several threads at once.
using DeviceFactory = std::function<Result<std::unique_ptr<Device>>(EventLoop& loop)>;

// The unit that every device writes atomically.
inline constexpr uint64_t kMinSectorSize = 512;

// A disk. Offsets, sizes and buffer addresses are multiples of 4 KiB, except that those of a write
// need only be multiples of GetPhysicalSectorSize.
//
// Operations complete in any order, on the owning event loop, never inside the call that starts
// them and never after the Device is destroyed. A short transfer is continued or is an error. After
// a power cut, each 512-byte sector that is not durable holds any version written to it since its
// last durable one. A full file system under a sparse file fails a write with kNoSpace.
class Device {
 public:
  enum class Durability : uint8_t {
    kAfterSync,     // Durable once a Sync that started after its completion has completed.
    kOnCompletion,  // Durable when it completes. It implies nothing about other writes.
  };

  virtual ~Device() = default;

  virtual uint64_t GetSize() const = 0;
  // Returns kMinSectorSize or kBlockSize: the least size that the device writes without rewriting
  // the neighboring bytes.
  virtual uint64_t GetPhysicalSectorSize() const { return kBlockSize; }
  virtual void Read(uint64_t offset, Buffer destination, Callback<Status> done) = 0;
  virtual void Write(uint64_t offset, BufferList data, Durability durability,
                     Callback<Status> done) = 0;
  virtual void Sync(Callback<Status> done) = 0;
  // Returns the range's space to the file system or drive. Its content becomes unspecified.
  virtual void Discard(uint64_t offset, uint64_t size, Callback<Status> done) = 0;
  // A hint that the range will be written, so that a file system can allocate it in one piece. It
  // changes no content.
  virtual void Preallocate(uint64_t /*offset*/, uint64_t /*size*/) {}
  // Returns the first offset from `offset` on at which a sparse file has data. Returns nothing if
  // there is none, or if the device cannot tell. The call may block.
  virtual std::optional<uint64_t> FindAllocatedOffset(uint64_t /*offset*/) { return std::nullopt; }
  // Durably zeroes the bytes after GetSize(), which a disk has if its size is not a multiple of
  // 4 KiB. The call blocks, and no other operation may be in flight.
  virtual Status ErasePartialBlock() { return {}; }
  // Returns a factory of further Devices for the same disk. The disk stays locked until the factory
  // and all of its Devices are destroyed. A Sync covers only the writes of its own Device, and
  // until then the other Devices may read the earlier content.
  virtual DeviceFactory Share() const {
    return [](EventLoop& /*loop*/) -> Result<std::unique_ptr<Device>> {
      return MakeError(ErrorCode::kUnsupported, "the device cannot be shared between loops");
    };
  }
};

}  // namespace walbd
