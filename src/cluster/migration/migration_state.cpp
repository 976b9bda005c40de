#include "cluster/migration/migration_state.h"

#include "cluster/wire_format.h"

namespace alate {

void MigrationState::write(ByteWriter& writer) const {
  writer.write_fixed(pid);
  writer.write_varint(version);
  write_fixed_list(writer, former_nodes);
  write_fixed_list(writer, requests);
  losses.write(writer);
  writer.write_varint(watches.size());
  for (const Watch& watch : watches) {
    HeaderBuffer header;
    SignalHeader{watch.signal}.write(header, pid.node, kNoNode);
    writer.write_raw(header.get_bytes());
    writer.write_fixed(watch.confirmed_route);
    writer.write_fixed(watch.current_route);
    writer.write_fixed(watch.unconfirmed_duration);
  }
  writer.write_fixed(client);
}

MigrationState MigrationState::read(ByteReader& reader) {
  MigrationState state{.pid = reader.read_fixed<GlobalId>(), .version = reader.read_varint()};
  state.former_nodes = read_fixed_list<NodeId>(reader);
  state.requests = read_fixed_list<MigrationRequest>(reader);
  if (state.requests.empty()) throw DecodeError("migration state has no request");
  state.losses = SenderLosses::read(reader);
  for (size_t count = reader.read_count(); count > 0; --count) {
    state.watches.push_back({SignalHeader::read(reader, state.pid.node, kNoNode).signal,
                             reader.read_fixed<Route>(), reader.read_fixed<Route>(),
                             reader.read_fixed<Duration>()});
  }
  state.client = reader.read_fixed<NodeId>();
  return state;
}

}  // namespace alate
