// Edits a valid guest token, catalog backup or inventory, and parses the result.

#include <sys/mman.h>
#include <unistd.h>

#include <string>

#include "admin/catalog_backup.h"
#include "base/check.h"
#include "base/checksum.h"
#include "config/inventory.h"
#include "gateway/guest_token.h"
#include "metadata/keys.h"
#include "metadata/records.h"
#include "tests/fuzz/fuzz_input.h"

namespace walbd::fuzz {
namespace {

constexpr const char* kInventoryText = R"(etcd = ["control0", "control1", "control2"]
[node]
stores = [{path = "/dev/disk/by-id/a", journal_size = "2G"}]
[[machines]]
hosts = ["control{0..2}"]
controller = {}
[[machines]]
hosts = ["store{08..10}"]
node = {rack = "a"}
gateway = {}
all_volumes = true
)";

// Replaces ranges of `text` by bytes of the input.
std::string EditText(FuzzInput& input, std::string text) {
  while (!input.IsEmpty()) {
    const size_t offset = input.Take<uint16_t>() % (text.size() + 1);
    const size_t removed_size = input.Take() % 16;
    const ByteSpan bytes = input.TakeBytes(input.Take() % 32);
    text.replace(offset, removed_size, std::string(bytes.begin(), bytes.end()));
  }
  return text;
}

void ParseToken(FuzzInput& input) {
  const DiskState disk{.name = {.volume_name = "vm1", .volume_id = 1},
                       .is_vhost_user = input.TakeBool(),
                       .guest = {.attachment_id = 4, .versions = {VolumeVersion{2, 3}}}};
  ProcessState state{.is_incoming = input.TakeBool(), .disks = {disk}, .devices = {{"vm1", {}}}};
  const std::string valid_text = EncodeProcessState(state);
  WALBD_CHECK(DecodeProcessState(valid_text) == state);
  const std::string text = EditText(input, valid_text);
  if (const Result<ProcessState> decoded = DecodeProcessState(text))
    WALBD_CHECK(DecodeProcessState(EncodeProcessState(*decoded)) == *decoded);
  if (state.is_incoming) state.disks.front().origin = GuestOrigin::kIncoming;
  if (ApplyToken(state, text)) WALBD_CHECK(DecodeProcessState(MakeToken(state)).has_value());
}

void ParseCatalogBackup(FuzzInput& input) {
  VolumeRecord volume{
      .layout = {.volume_id = 1, .generation = 2, .name = "vm1", .size_bytes = kGiB}};
  for (uint64_t id = 1; id <= 3; ++id)
    volume.layout.members.push_back({.replica_id = id, .store = {id, "store:7000"}});
  volume.layout.settings.snapshots.records = {{.id = 5, .name = "daily", .size_bytes = kGiB}};
  const std::string valid_text =
      EncodeCatalogBackup({.cluster = {1, kFormatVersion},
                           .entries = {{keys::GetVolumeKey("vm1"), EncodeRecord(volume)}}});
  WALBD_CHECK(DecodeCatalogBackup(valid_text).has_value());
  const std::string body = EditText(input, valid_text.substr(0, valid_text.find('\n')));
  const Hash128 hash = ComputeHash128({reinterpret_cast<const uint8_t*>(body.data()), body.size()});
  std::ignore = DecodeCatalogBackup(fmt::format("{}\n{:016x}{:016x}\n", body, hash.high, hash.low));
}

void ParseInventory(FuzzInput& input) {
  static const int kDescriptor = ::memfd_create("inventory", MFD_CLOEXEC);
  const std::string text = EditText(input, kInventoryText);
  WALBD_CHECK(::ftruncate(kDescriptor, 0) == 0);
  WALBD_CHECK(::pwrite(kDescriptor, text.data(), text.size(), 0) == std::ssize(text));
  const Result<Inventory> inventory = LoadInventory(fmt::format("/proc/self/fd/{}", kDescriptor));
  WALBD_CHECK(inventory || text != kInventoryText);
}

}  // namespace

void RunFuzzInput(FuzzInput& input) {
  constexpr std::array kParsers{ParseToken, ParseCatalogBackup, ParseInventory};
  kParsers.at(input.Take() % kParsers.size())(input);
}

}  // namespace walbd::fuzz
