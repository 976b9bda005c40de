#pragma once

#include <filesystem>
#include <string>

namespace alate {

/// Returns `$VARIABLE/alate`, or `~/DEFAULT_PARENT/alate` if the variable is not set.
std::filesystem::path get_user_directory(const char* variable, const char* default_parent);

std::string get_login_name();

std::string get_host_name();

/// The host for peers to dial: `listen_host`, or the host name if that is a wildcard.
std::string get_default_advertised_host(const std::string& listen_host);

}  // namespace alate
