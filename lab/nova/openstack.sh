#!/bin/bash
# openstack.sh STEP: sets Debian's Ceph and OpenStack and a cell of ours up, inside a host of the lab.
# Every service runs as root, with one account and one worker. No metadata service runs.
# shellcheck source=/dev/null
set -e
ME=$(hostname) LAB=/srv/lab SECRET=5ec2e700-0000-4000-8000-000000000001
MY_IP=$(getent hosts "$ME" | cut -d' ' -f1)
export PYTHONWARNINGS=ignore
# Neutron has dropped its driver for Linux bridges since Debian 12.
if command -v neutron-linuxbridge-agent >/dev/null; then SWITCH=linuxbridge; else SWITCH=openvswitch; fi

# unit NAME COMMAND...: starts it, now and at each boot.
unit() {
  cat >"/etc/systemd/system/$1.service" <<END
[Unit]
After=libvirtd.service
StartLimitIntervalSec=0
[Service]
Environment=PYTHONWARNINGS=ignore HOME=/root
ExecStart=${*:2}
Restart=on-failure
TimeoutStopSec=3
[Install]
WantedBy=multi-user.target
END
  systemctl -q enable --now "$1"
}
# together FUNCTION...: runs them side by side, and fails if one does.
together() {
  local step steps=()
  for step; do "$step" & steps+=($!); done
  for step in "${steps[@]}"; do wait "$step"; done
}
# Runs a command of the client for each line, in one process. Debian 13's then exits with 1.
openstack_lines() { openstack >/dev/null || true; }
await_port() { until nc -z control "$1"; do sleep 0.5; done; }
# set_keys FILE 'KEY = VALUE'...: in a packaged file of ours, which has each as a comment.
set_keys() { for line in "${@:2}"; do sed -i "s|^#${line%% *} = .*|$line|" "/etc/pageferry/$1"; done; }
. $LAB/configure.sh

start_ceph() {
  local admin=/etc/ceph/ceph.client.admin.keyring osd
  mkdir -p /srv/ceph/{mon,mgr,osd} /run/ceph
  configure_ceph
  ceph-authtool -C $admin -g -n client.admin --cap mon 'allow *' --cap osd 'allow *' --cap mgr 'allow *'
  ceph-authtool -C /srv/ceph/keys -g -n mon. --cap mon 'allow *' --import-keyring $admin
  ceph-mon --mkfs -i a --keyring /srv/ceph/keys --public-addr "$MY_IP"
  unit mon ceph-mon -f -i a --public-addr "$MY_IP"
  ceph auth get-or-create mgr.a mon 'allow profile mgr' osd 'allow *' >/srv/ceph/mgr/keyring
  unit mgr ceph-mgr -f -i a
  ceph osd new "${osd:=$(cat /proc/sys/kernel/random/uuid)}"
  ceph auth get-or-create osd.0 mon 'allow profile osd' mgr 'allow profile osd' osd 'allow *' >/srv/ceph/osd/keyring
  ceph-osd -i 0 --mkfs --osd-uuid "$osd" --no-mon-config
  unit osd ceph-osd -f -i 0
  for pool in vms images; do ceph osd pool create $pool 8 && rbd pool init $pool; done
  ceph auth get-or-create client.nova mon 'profile rbd' osd 'profile rbd' mgr 'profile rbd' >/etc/ceph/ceph.client.nova.keyring
  cp /etc/ceph/{ceph.conf,ceph.client.nova.keyring} $LAB
}
start_rabbit() {
  echo 'SERVER_ADDITIONAL_ERL_ARGS="+S 2 +sbwt none"' >>/etc/rabbitmq/rabbitmq-env.conf
  systemctl start rabbitmq-server
  rabbitmqctl -q add_user os x
  rabbitmqctl -q set_permissions os '.*' '.*' '.*'
}
start_mariadb() {
  sed -i 's/^bind-address.*/bind-address = 0.0.0.0\nskip-name-resolve\ninnodb_flush_log_at_trx_commit = 0/' \
    /etc/mysql/mariadb.conf.d/50-server.cnf
  systemctl start mariadb
  for name in keystone placement glance neutron nova nova_api nova_cell0; do
    echo "create database $name character set utf8; grant all on $name.* to os@'%' identified by 'x';"
  done | mariadb
}
start_keystone() {
  keystone-manage db_sync
  for keys in fernet credential; do keystone-manage ${keys}_setup --keystone-user root --keystone-group root; done
  keystone-manage bootstrap --bootstrap-password x --bootstrap-region-id RegionOne \
    --bootstrap-{admin,internal,public}-url=http://control:5000/v3
  unit keystone keystone-wsgi-public --port 5000
  await_port 5000
  . ~/openrc
  for service in compute=8774/v2.1 placement=8778 image=9292 network=9696; do
    echo "service create --name ${service%=*} ${service%=*}"
    for side in public internal; do
      echo "endpoint create --region RegionOne ${service%=*} $side http://control:${service#*=}"
    done
  done | openstack_lines
  # Newer Neutrons let only that role bind ports.
  printf '%s\n' 'role create --or-show service' 'role add service --project admin --user admin' | openstack_lines
}
fill_placement() { placement-manage db sync; }
fill_glance() { glance-manage db_sync; }
fill_neutron() { neutron-db-manage --config-file /etc/neutron/neutron.conf upgrade head; }
fill_nova() {
  nova-manage api_db sync
  nova-manage cell_v2 map_cell0
  nova-manage cell_v2 create_cell --name cell1
  nova-manage db sync
}
# The kernel may lack what its rules against spoofing need, and it would then never plug a port.
prepare_linuxbridge() { ln -s /bin/true /usr/local/sbin/ebtables; }
# In user space, since the kernel may lack its module.
prepare_openvswitch() {
  echo 'd /run/openvswitch' >/etc/tmpfiles.d/lab-ovs.conf
  systemd-tmpfiles --create lab-ovs.conf
  ovsdb-tool create /srv/ovs.db
  unit lab-ovsdb ovsdb-server /srv/ovs.db --remote=punix:/run/openvswitch/db.sock --remote=ptcp:6640:127.0.0.1
  ovs-vsctl --retry --no-wait init -- set Open_vSwitch . other_config:userspace-tso-enable=true
  unit lab-vswitchd ovs-vswitchd
  ovs-vsctl add-br br-net -- set bridge br-net datapath_type=netdev -- add-port br-net eth1
  unit lab-taps bash $LAB/openstack.sh keep-taps-up
}

case $1 in
control)
  configure_openstack
  start_mariadb
  together start_ceph start_rabbit start_keystone fill_{placement,glance,neutron,nova}
  unit placement placement-api --port 8778
  unit glance-api glance-api
  unit neutron-api neutron-server --config-file /etc/neutron/neutron.conf
  await_port 8778
  for part in api conductor scheduler; do unit nova-$part nova-$part --config-file /etc/nova/nova.conf; done
  for port in 8774 9292 9696; do await_port $port; done
  ;;
compute)
  configure_openstack
  install -m 644 $LAB/ceph.c* /etc/ceph
  virsh -q secret-define <(echo "<secret><uuid>$SECRET</uuid><usage type='ceph'><name>nova</name></usage></secret>")
  virsh -q secret-set-value $SECRET --file <(ceph-authtool -p -n client.nova $LAB/ceph.client.nova.keyring | tr -d '\n')
  "prepare_$SWITCH"
  unit neutron-agent "neutron-$SWITCH-agent" --config-file /etc/neutron/neutron.conf
  unit nova-compute nova-compute --config-file=/etc/nova/{nova,nova-compute,lab}.conf
  ;;
keep-taps-up) # Open vSwitch rewrites a new tap's flags, which can undo libvirt's setting it up.
  ip -o monitor link | while read -r _ name flags _; do
    [[ $name != tap* || $flags == *,UP* ]] || ip link set "${name%:}" up || true
  done
  ;;
populate)
  . ~/openrc
  # Any other size of disk would add zeros to a guest's, which it would count as wrong data.
  openstack_lines <<END
network create --share --provider-network-type flat --provider-physical-network net net
subnet create --network net --no-dhcp --subnet-range 10.0.0.0/24 net
flavor create --id huge --ram 256 --disk 0 --vcpus 2 --property hw:mem_page_size=2MB huge
flavor create --id ordinary --ram 256 --disk 0 --vcpus 2 ordinary
END
  until [ "$(openstack hypervisor list -f value | wc -l)" = 3 ]; do nova-manage cell_v2 discover_hosts; done
  ;;
mend-neutron) # Debian 12's fails the second of two calls that activate one port: see docs/openstack.md.
  plugin=/usr/lib/python3/dist-packages/neutron/plugins/ml2/plugin.py
  ! grep -q 'concurrent activate' $plugin || exit 0
  sed -i -e '0,/^from oslo_config/s//from oslo_concurrency import lockutils\n&/' \
    -e 's/^    def activate(/    @lockutils.synchronized("activate")\n&/' $plugin
  systemctl restart neutron-api
  await_port 9696
  ;;
native) # QEMU 7.2's own postcopy needs root, or a sysctl that is the whole machine's.
  printf '%s\n' 'user = "root"' 'group = "root"' >>/etc/libvirt/qemu.conf
  printf '%s\n' '[libvirt]' 'live_migration_permit_post_copy = true' >>/etc/nova/nova-compute.conf
  systemctl restart libvirtd nova-compute
  ;;
planner) # As docs/fleet.md sets one up. It also makes the hosts' certificates.
  apt-get install -y --no-install-recommends $LAB/debs/pageferry{,-planner}_*.deb
  cd $LAB
  pageferry certs ca --dir pki
  for host in host-{a,b,c}; do pageferry certs host "$host" --dir pki; done
  pageferry certs planner east --dir pki
  pageferry certs operator alex --dir pki
  pageferry certs ca --dir etcd-pki
  pageferry certs host etcd --dir etcd-pki --also 127.0.0.1
  pageferry certs host client --dir etcd-pki
  install -m 644 pki/ca.crt /etc/pageferry
  install -D -m 640 -g pageferry-planner -t /etc/pageferry/etcd etcd-pki/{ca.crt,client.*}
  for end in crt key; do install -m 640 -g pageferry-planner pki/east*.$end /etc/pageferry/planner.$end; done
  unit lab-etcd etcd --data-dir /run/etcd --client-cert-auth --trusted-ca-file $LAB/etcd-pki/ca.crt \
    --cert-file $LAB/etcd-pki/etcd.crt --key-file $LAB/etcd-pki/etcd.key \
    --{listen,advertise}-client-urls=https://127.0.0.1:2379
  set_keys planner.toml 'cell = "east"' 'members = ["127.0.0.1"]'
  printf '%s\n' "planners = ['east=$MY_IP']" "tls.ca = '$LAB/pki/ca.crt'" \
    "tls.certificate = '$LAB/pki/alex.operator.crt'" "tls.key = '$LAB/pki/alex.operator.key'" >/etc/pageferry/fleet.toml
  systemctl enable --now pageferry-planner
  ;;
agent) # RATE: as docs/install.md and docs/fleet.md set one up.
  apt-get install -y --no-install-recommends $LAB/debs/{pageferry{,-agent,-qemu},libpageferry0}_*.deb
  install -m 644 $LAB/pki/ca.crt /etc/pageferry/ca.crt
  install -m 644 "$LAB/pki/$ME.crt" /etc/pageferry/host.crt
  install -m 640 -g pageferry "$LAB/pki/$ME.key" /etc/pageferry/host.key
  sed -i 's/^sources.*/sources = ["host-*"]/' /etc/pageferry/agent.toml
  set_keys agent.toml "planners = ['$(getent hosts control | cut -d' ' -f1)']" 'cell = "east"' "rack = '$ME'"
  # These hosts share their kernel, memory and cores with each other and with the control plane.
  set_keys agent.toml "rate = '$2'" 'realtime = false' 'boot_id_file = "/run/boot_id"' \
    'memory = ["2GiB:2MiB", "2GiB:4KiB"]'
  systemctl enable --now pageferry-agent
  ;;
esac
