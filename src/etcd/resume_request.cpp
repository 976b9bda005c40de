#include "etcd/resume_request.h"

#include <sys/socket.h>

#include "cluster/wire_format.h"
#include "net/socket.h"

namespace alate {

FileDescriptor send_resume_request(const StoreDirectory& directory,
                                   const std::set<StoreId>& store_ids) {
  FileDescriptor socket = connect_unix(directory.get_resume_socket_path());
  Bytes request;
  for (const StoreId store_id : store_ids) request += encode_fields(store_id);
  if (::send(socket.get(), request.data(), request.size(), MSG_NOSIGNAL) != std::ssize(request)) {
    throw std::system_error(errno, std::generic_category(),
                            "cannot write to " + directory.get_resume_socket_path().string());
  }
  return socket;
}

ResumeListener::ResumeListener(Reactor& reactor, const StoreDirectory& directory) {
  const auto accept_request = [this, &reactor](FileDescriptor socket) {
    const auto connection = std::make_shared<StreamConnection>(reactor);
    connection->on_input = [this, key = connection.get()](ByteQueue& input) {
      while (input.get_size() >= sizeof(StoreId)) {
        waivers_.emplace(key, ByteReader(input.get_content()).read_fixed<StoreId>());
        input.consume(sizeof(StoreId));
      }
    };
    connection->on_close = [this, key = connection.get()] { waivers_.erase(key); };
    connection->attach_socket(std::move(socket));
  };
  reactor.add_listener(listen_unix(directory.get_resume_socket_path()), accept_request);
}

std::set<StoreId> ResumeListener::list_waived_stores() const {
  std::set<StoreId> store_ids;
  for (const auto& [connection, store_id] : waivers_) store_ids.insert(store_id);
  return store_ids;
}

}  // namespace alate
