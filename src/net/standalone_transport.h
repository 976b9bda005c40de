#pragma once

#include <memory>
#include <string>

#include "net/routed_frame.h"
#include "net/transport.h"

namespace alate {

class CatalogPort;

struct StandaloneTransportOptions {
  Bytes secret;                    ///< Empty for a client that connects to nothing.
  std::string listen_address;      ///< Empty for a client.
  std::string advertised_address;  ///< Empty for a client.
  uint32_t wire_version = kWireVersion;
  CatalogPort* catalog_port = nullptr;  ///< See RouterOptions.
};

/// Creates a transport that runs its own router in this process. Throws NetworkError.
std::unique_ptr<Transport> create_standalone_transport(const StandaloneTransportOptions& options);

}  // namespace alate
