#pragma once

// The configuration file. config_keys.cc describes each key.

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>

#include "base/result.h"
#include "controller/controller.h"
#include "gateway/gateway.h"
#include "io/tls/credentials.h"
#include "metadata/etcd_client.h"
#include "node/node_options.h"
#include "protocol/format_version.h"

namespace walbd {

// The "HOST:PORT" on which each kind of server exports its metrics. It is empty for none.
struct MetricsConfig {
  std::string node_address;
  std::string gateway_address;
  std::string controller_address;
  bool exports_volume_series = false;
};

// The REST API of a controller.
struct ApiConfig {
  bool is_enabled = true;
  std::string listen_address;      // Empty for a port of loopback.
  std::string advertised_address;  // Empty for `listen_address`.
};

// The default `relay_directory`, inside `state_directory`.
inline constexpr const char* kRelayDirectoryName = "relay";
inline constexpr uint16_t kDefaultStorePort = 7400;
inline constexpr const char* kDefaultNbdAddress = "unix:/run/walbd/nbd.sock";
// The default credentials, beside the configuration file.
inline constexpr const char* kCaCertificateFileName = "ca-cert.pem";
inline constexpr const char* kCertificateFileName = "cert.pem";
inline constexpr const char* kKeyFileName = "key.pem";
inline constexpr const char* kLayoutKeyFileName = "layout-key.pem";
inline constexpr RoleSet kLayoutKeyRoles = {Role::kAdmin, Role::kController, Role::kNode};

struct Config {
  std::filesystem::path path;  // Of the file that was loaded.
  uint64_t cluster_id = 0;
  // What an empty etcd starts at, if it exceeds kMinRunningFormatVersion. Only a cluster that was
  // created with a version has no process that is too old for it.
  uint32_t initial_format_version = kFirstFormatVersion;
  EtcdOptions etcd;
  tls::CredentialOptions credentials;
  std::string layout_key_file;  // Only kLayoutKeyRoles have it.
  ControllerOptions controller;
  std::filesystem::path controller_state_directory;  // Holds the controller's catalog epoch.
  std::optional<NodeOptions> node;
  std::optional<GatewayOptions> gateway;
  MetricsConfig metrics;
  ApiConfig api;
};

// An error names the file, and the line and key where there is one. Relative paths in the file are
// resolved against its directory.
Result<Config> LoadConfig(const std::filesystem::path& path);

// Ids are written as 16 hexadecimal digits.
std::string FormatId(uint64_t id);
Result<uint64_t> ParseClusterId(const std::string& text);

}  // namespace walbd
