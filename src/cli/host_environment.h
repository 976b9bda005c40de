#pragma once

#include <filesystem>
#include <string>

namespace alate {

/// Returns `$VARIABLE/alate`, or `~/DEFAULT_PARENT/alate` if the variable is not set.
std::filesystem::path get_user_directory(const char* variable, const char* default_parent);

std::string get_login_name();

std::string get_host_name();

/// Whether `host` is "localhost" or a numeric loopback address.
bool is_loopback_host(const std::string& host);

/// The host for peers to dial: `listen_host`, or the host name if that is a wildcard.
std::string get_default_advertised_host(const std::string& listen_host);

/// Sends READY=1 to `$NOTIFY_SOCKET` if that is set, as sd_notify(3) does.
void report_ready_to_systemd();

}  // namespace alate
