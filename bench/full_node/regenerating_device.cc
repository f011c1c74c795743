// The device of `walbd_full_node`, which is walbd with this file linked in. It lets a machine run a
// store that is far larger than its memory (journal/full-node.md).
//
// A store that `walbd_fill_store` has filled keeps only the first 8 bytes of each written block,
// from which the load generator's DataGenerator derives the others. A block that was never written
// holds filler, and a home page that was never written has the filler's checksums. Everything else
// is in the store's file.

#include <algorithm>
#include <cstring>
#include <filesystem>
#include <utility>

#include "block_table.h"
#include "filler.h"
#include "io/completion_queue.h"
#include "node/device_hook.h"

namespace walbd {
namespace bench {
namespace {

// A shared counter that every request increments would move between the shards' cores.
constexpr uint64_t kCounterBatchSize = 16;

class RegeneratingDevice final : public Device {
 public:
  RegeneratingDevice(EventLoop& loop, std::unique_ptr<Device> file,
                     std::shared_ptr<BlockTable> table)
      : file_(std::move(file)), table_(std::move(table)), completions_(loop) {}

  uint64_t GetSize() const override { return file_->GetSize(); }
  uint64_t GetPhysicalSectorSize() const override { return file_->GetPhysicalSectorSize(); }
  void Sync(Callback<Status> done) override { file_->Sync(std::move(done)); }

  void Read(uint64_t offset, Buffer destination, Callback<Status> done) override {
    if (++read_count_ % kCounterBatchSize == 0) header_.read_count += kCounterBatchSize;
    if (IsBlock(offset)) {
      for (size_t start = 0; start < destination.size(); start += kBlockSize)
        RegenerateBlock(offset + start, destination.span().subspan(start, kBlockSize));
    } else if (IsHomePage(offset) && !table_->FindValue(offset)) {
      WALBD_CHECK(destination.size() == kBlockSize);
      const uint64_t extent = (offset - superblock_.GetChecksumPageOffset(0)) / kBlockSize;
      const Buffer page = EncodeHomePage(superblock_, extent, filler_checksums_, 0);
      std::ranges::copy(page.span(), destination.data());
    } else {
      return file_->Read(offset, std::move(destination), std::move(done));
    }
    completions_.Push(std::move(done), {});
  }

  void Write(uint64_t offset, BufferList data, Durability durability,
             Callback<Status> done) override {
    if (IsBlock(offset)) {
      if (header_.holds_block_writes == 0)
        completions_.Push(std::move(done), StoreBlocks(offset, data));
      return;
    }
    if (IsHomePage(offset)) {
      ++header_.home_page_write_count;
      // A kill before the completion must leave the regenerated page, and not the file's hole.
      done = [this, offset, done = std::move(done)](const Status& status) mutable {
        done(status ? SetValue(offset, 0) : status);
      };
    }
    file_->Write(offset, std::move(data), durability, std::move(done));
  }

  void Discard(uint64_t offset, uint64_t size, Callback<Status> done) override {
    if (IsBlock(offset)) return completions_.Push(std::move(done), {});
    file_->Discard(offset, size, std::move(done));
  }

  DeviceFactory Share() const override {
    return [create_file = file_->Share(),
            table = table_](EventLoop& loop) -> Result<std::unique_ptr<Device>> {
      Result<std::unique_ptr<Device>> file = create_file(loop);
      if (!file) return file;
      return std::make_unique<RegeneratingDevice>(loop, std::move(*file), table);
    };
  }

 private:
  bool IsBlock(uint64_t offset) const {
    return offset >= superblock_.GetExtentOffset(0) &&
           offset < superblock_.GetExtentOffset(superblock_.GetDataExtentCount());
  }

  bool IsHomePage(uint64_t offset) const {
    return offset >= superblock_.GetChecksumPageOffset(0) &&
           offset < superblock_.GetChecksumPageOffset(superblock_.extent_count);
  }

  void RegenerateBlock(uint64_t offset, std::span<uint8_t> block) const {
    if (const std::optional<uint64_t> first_word = table_->FindValue(offset))
      return generator_.Expand(*first_word, block);
    generator_.GenerateFiller((offset - superblock_.GetExtentOffset(0)) / kBlockSize, block);
  }

  Status SetValue(uint64_t offset, uint64_t value) {
    if (table_->SetValue(offset, value)) return {};
    return MakeError(ErrorCode::kIo, "the regenerating device's table of {} slots is full",
                     header_.slot_count);
  }

  Status StoreBlocks(uint64_t offset, const BufferList& data) {
    for (const Buffer& buffer : data) {
      for (size_t start = 0; start < buffer.size(); start += kBlockSize, offset += kBlockSize) {
        const std::optional<uint64_t> first_word =
            generator_.DecodeFirstWord(buffer.span().subspan(start, kBlockSize));
        if (!first_word) {
          return MakeError(ErrorCode::kIo, "the block at offset {} is not from a load with seed {}",
                           offset, header_.seed);
        }
        if (Status stored = SetValue(offset, *first_word); !stored) return stored;
      }
    }
    return {};
  }

  const std::unique_ptr<Device> file_;
  const std::shared_ptr<BlockTable> table_;
  BlockTable::Header& header_ = table_->GetHeader();
  const Superblock& superblock_ = table_->GetSuperblock();
  const DataGenerator generator_{header_.seed};
  const ExtentChecksums filler_checksums_ = ComputeFillerChecksums(generator_, superblock_.salt);
  uint64_t read_count_ = 0;
  CompletionQueue completions_;
};

}  // namespace
}  // namespace bench

Result<std::unique_ptr<Device>> WrapStoreDevice(EventLoop& loop, const std::string& path,
                                                std::unique_ptr<Device> device) {
  const std::string table_path = bench::BlockTable::GetPath(path);
  if (std::error_code error; !std::filesystem::exists(table_path, error)) return device;
  Result<std::shared_ptr<bench::BlockTable>> table = bench::BlockTable::Open(table_path);
  if (!table) return std::unexpected(table.error());
  return std::make_unique<bench::RegeneratingDevice>(loop, std::move(device), std::move(*table));
}

}  // namespace walbd
