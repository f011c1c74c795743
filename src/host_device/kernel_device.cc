#include "host_device/kernel_device.h"

#include <absl/strings/numbers.h>
#include <linux/nbd-netlink.h>
#include <linux/nbd.h>
#include <netlink/genl/ctrl.h>
#include <netlink/genl/genl.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <functional>
#include <memory>

#include "base/check.h"
#include "gateway/nbd/protocol.h"

namespace walbd::host_device {
namespace {

constexpr std::string_view kBackendPrefix = "walbd:";
constexpr uint64_t kSysfsSectorBytes = 512;
constexpr uint64_t kReconnectTimeoutSeconds = uint64_t{365} * 24 * 3600;
// Without NBD_ATTR_TIMEOUT, the block layer's timeout ends neither a request nor the connection. It
// logs the request, and sends it again if the connection was replaced.
constexpr int kResendIntervalMilliseconds = 3000;
// Every write is durable before its reply, so the kernel need not flush.
constexpr uint16_t kPassedFlags = nbd::kExportHasFlags | nbd::kExportReadOnly |
                                  nbd::kExportSendTrim | nbd::kExportSendWriteZeroes;

using NetlinkSocket = std::unique_ptr<nl_sock, decltype(&nl_socket_free)>;

std::string GetSysfsPath(uint32_t index, std::string_view attribute) {
  return fmt::format("/sys/block/nbd{}/{}", index, attribute);
}

// Returns an empty string if the attribute is absent.
std::string ReadAttribute(uint32_t index, std::string_view attribute) {
  std::string value;
  std::ifstream(GetSysfsPath(index, attribute)) >> value;
  return value;
}

Result<std::pair<NetlinkSocket, int>> ConnectToDriver() {
  NetlinkSocket socket(nl_socket_alloc(), nl_socket_free);
  WALBD_CHECK(socket != nullptr);
  int family_id = genl_connect(socket.get());
  if (family_id >= 0) family_id = genl_ctrl_resolve(socket.get(), NBD_GENL_FAMILY_NAME);
  if (family_id >= 0) return std::pair(std::move(socket), family_id);
  return MakeError(ErrorCode::kUnsupported,
                   "cannot reach the kernel's NBD driver ({}); run `modprobe nbd`, and use the "
                   "host's network namespace",
                   nl_geterror(family_id));
}

int ReadIndexFromReply(nl_msg* reply, void* index) {
  const nlattr* attribute = nlmsg_find_attr(nlmsg_hdr(reply), GENL_HDRLEN, NBD_ATTR_INDEX);
  if (attribute != nullptr) *static_cast<uint32_t*>(index) = nla_get_u32(attribute);
  return NL_OK;
}

// Returns the index of the device. Without `index`, the kernel chooses a free one.
Result<uint32_t> SendCommand(uint8_t command, std::optional<uint32_t> index,
                             const std::string& export_name,
                             const std::function<void(nl_msg*)>& add_attributes) {
  const auto driver = ConnectToDriver();
  if (!driver) return std::unexpected(driver.error());
  const auto& [socket, family_id] = *driver;
  nl_msg* message = nlmsg_alloc();
  WALBD_CHECK(message != nullptr);
  genlmsg_put(message, NL_AUTO_PORT, NL_AUTO_SEQ, family_id, 0, 0, command, NBD_GENL_VERSION);
  if (index) nla_put_u32(message, NBD_ATTR_INDEX, *index);
  nla_put_string(message, NBD_ATTR_BACKEND_IDENTIFIER,
                 (std::string(kBackendPrefix) + export_name).c_str());
  add_attributes(message);
  uint32_t chosen_index = index.value_or(0);
  nl_socket_modify_cb(socket.get(), NL_CB_VALID, NL_CB_CUSTOM, ReadIndexFromReply, &chosen_index);
  const int result = nl_send_sync(socket.get(), message);  // It frees `message`.
  if (result >= 0) return chosen_index;
  if (result == -NLE_INVAL && index)
    return MakeError(ErrorCode::kNotFound, "/dev/nbd{} is not connected to {}", *index,
                     export_name);
  return MakeError(result == -NLE_PERM ? ErrorCode::kPermissionDenied : ErrorCode::kIo,
                   "the kernel's NBD driver refuses the request for {}: {}", export_name,
                   nl_geterror(result));
}

Status ChangeDevice(const KernelDevice& device, uint8_t command,
                    const std::function<void(nl_msg*)>& add_attributes) {
  const Result<uint32_t> index =
      SendCommand(command, device.index, device.export_name, add_attributes);
  return index ? Status() : std::unexpected(index.error());
}

void AddSocket(nl_msg* message, const FileDescriptor& socket) {
  nlattr* list = nla_nest_start(message, NBD_ATTR_SOCKETS);
  nlattr* item = nla_nest_start(message, NBD_SOCK_ITEM);
  nla_put_u32(message, NBD_SOCK_FD, socket.Get());
  nla_nest_end(message, item);
  nla_nest_end(message, list);
}

}  // namespace

Result<KernelDevice> KernelDevice::Create(const std::string& export_name,
                                          const NbdConnection& connection, uint32_t sector_bytes) {
  const Result<uint32_t> index =
      SendCommand(NBD_CMD_CONNECT, std::nullopt, export_name, [&](nl_msg* message) {
        nla_put_u64(message, NBD_ATTR_SIZE_BYTES, connection.size_bytes);
        nla_put_u64(message, NBD_ATTR_BLOCK_SIZE_BYTES, sector_bytes);
        nla_put_u64(message, NBD_ATTR_SERVER_FLAGS, connection.transmission_flags & kPassedFlags);
        // A device that another program has used keeps that program's timeout.
        nla_put_u64(message, NBD_ATTR_TIMEOUT, 0);
        nla_put_u64(message, NBD_ATTR_DEAD_CONN_TIMEOUT, kReconnectTimeoutSeconds);
        AddSocket(message, connection.socket);
      });
  if (!index) return std::unexpected(index.error());
  KernelDevice device{*index, export_name};
  if (!device.Exists()) {
    std::ignore = device.Disconnect();
    return MakeError(ErrorCode::kUnsupported, "{} is missing; mapping needs Linux 5.14 or later",
                     GetSysfsPath(*index, "backend"));
  }
  // If sysfs is read-only, the interval stays 30 s.
  std::ofstream(GetSysfsPath(*index, "queue/io_timeout")) << kResendIntervalMilliseconds;
  return device;
}

std::vector<KernelDevice> KernelDevice::List() {
  std::vector<KernelDevice> devices;
  for (const auto& entry : std::filesystem::directory_iterator("/sys/block")) {
    const std::string name = entry.path().filename();
    uint32_t index = 0;
    if (!name.starts_with("nbd") || !absl::SimpleAtoi(name.substr(3), &index)) continue;
    const std::string backend = ReadAttribute(index, "backend");
    if (!backend.starts_with(kBackendPrefix)) continue;
    devices.push_back({index, backend.substr(kBackendPrefix.size())});
  }
  std::ranges::sort(devices, {}, &KernelDevice::index);
  return devices;
}

std::optional<KernelDevice> KernelDevice::Find(const std::string& volume_name) {
  for (const KernelDevice& device : List()) {
    if (device.ParseExportName().volume_name == volume_name) return device;
  }
  return std::nullopt;
}

std::string KernelDevice::GetPath() const { return fmt::format("/dev/nbd{}", index); }

bool KernelDevice::Exists() const {
  return ReadAttribute(index, "backend") == std::string(kBackendPrefix) + export_name;
}

uint64_t KernelDevice::ReadSize() const {
  uint64_t sector_count = 0;
  return absl::SimpleAtoi(ReadAttribute(index, "size"), &sector_count)
             ? sector_count * kSysfsSectorBytes
             : 0;
}

Status KernelDevice::OfferSocket(const FileDescriptor& socket) const {
  return ChangeDevice(*this, NBD_CMD_RECONFIGURE,
                      [&socket](nl_msg* message) { AddSocket(message, socket); });
}

Status KernelDevice::Grow(uint64_t size_bytes) const {
  if (size_bytes <= ReadSize()) return {};
  return ChangeDevice(*this, NBD_CMD_RECONFIGURE, [size_bytes](nl_msg* message) {
    nla_put_u64(message, NBD_ATTR_SIZE_BYTES, size_bytes);
  });
}

Status KernelDevice::SetDisconnectOnClose(bool is_enabled) const {
  return ChangeDevice(*this, NBD_CMD_RECONFIGURE, [is_enabled](nl_msg* message) {
    nla_put_u64(message, NBD_ATTR_CLIENT_FLAGS, is_enabled ? NBD_CFLAG_DISCONNECT_ON_CLOSE : 0);
  });
}

// The kernel checks the export's name in every command but this one. A device that is already
// disconnected may pass its index to another volume at any time.
Status KernelDevice::Disconnect() const {
  if (Status connected = SetDisconnectOnClose(false); !connected)
    return connected.error().code == ErrorCode::kNotFound ? Status() : connected;
  return ChangeDevice(*this, NBD_CMD_DISCONNECT, [](nl_msg* /*message*/) {});
}

Status CheckDriverIsLoaded() {
  const auto driver = ConnectToDriver();
  return driver ? Status() : std::unexpected(driver.error());
}

}  // namespace walbd::host_device
