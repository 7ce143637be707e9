#!/bin/bash
# openstack.sh STEP: sets Debian's OpenStack and a cell of ours up, inside a host of the lab.
# host-a is the controller too. Everything runs as root, with one account and one worker.
# shellcheck source=/dev/null
set -e
CONTROLLER=192.0.2.1 ME=$(hostname -s)
auth() { cat <<END
auth_url = http://$CONTROLLER:5000/v3
auth_type = password
project_domain_name = Default
user_domain_name = Default
project_name = admin
username = admin
password = x
region_name = RegionOne
END
}
db() { echo "connection = mysql+pymysql://os:x@$CONTROLLER/$1"; }
run() { systemd-run -q --unit "$1" -p Restart=on-failure -p TimeoutStopSec=5 -E PYTHONWARNINGS=ignore "${@:2}"; }
configure() {
  [ ! -e /etc/nova/nova.conf ] || return 0
  mkdir -p /etc/{nova,neutron,glance,placement,keystone} /var/lib/{nova/instances,neutron,glance/images}
  cp /usr/share/nova-common/api-paste.ini /etc/nova; cp /usr/share/neutron-common/api-paste.ini /etc/neutron
  cp /usr/share/glance-common/glance-api-paste.ini /etc/glance
  cat >~/openrc <<END
export OS_AUTH_URL=http://$CONTROLLER:5000/v3 OS_USERNAME=admin OS_PASSWORD=x OS_PROJECT_NAME=admin OS_USER_DOMAIN_NAME=Default
export OS_PROJECT_DOMAIN_NAME=Default OS_IDENTITY_API_VERSION=3 OS_COMPUTE_API_VERSION=2.88 PYTHONWARNINGS=ignore
END
  cat >/etc/keystone/keystone.conf <<END
[database]
$(db keystone)
[identity]
password_hash_rounds = 4
[token]
expiration = 86400
END
  cat >/etc/placement/placement.conf <<END
[placement_database]
$(db placement)
[keystone_authtoken]
$(auth)
END
  cat >/etc/glance/glance-api.conf <<END
[DEFAULT]
workers = 1
[database]
$(db glance)
[glance_store]
filesystem_store_datadir = /var/lib/glance/images
[paste_deploy]
flavor = keystone
[keystone_authtoken]
$(auth)
END
  cat >/etc/neutron/neutron.conf <<END
[DEFAULT]
core_plugin = ml2
service_plugins =
api_workers = 1
rpc_workers = 1
rpc_state_report_workers = 0
transport_url = rabbit://os:x@$CONTROLLER
state_path = /var/lib/neutron
[agent]
root_helper = env
polling_interval = 1
[database]
$(db neutron)
[oslo_concurrency]
lock_path = /run/lock
[experimental]
linuxbridge = true
[ml2]
type_drivers = flat
tenant_network_types =
mechanism_drivers = linuxbridge
[linux_bridge]
physical_interface_mappings = net:eth1
[vxlan]
enable_vxlan = false
[securitygroup]
enable_security_group = false
firewall_driver = noop
[keystone_authtoken]
$(auth)
[nova]
$(auth)
END
  cat >/etc/nova/nova.conf <<END
[DEFAULT]
host = $ME
my_ip = $(getent hosts "$ME" | awk '/^192/{print $1}')
transport_url = rabbit://os:x@$CONTROLLER
state_path = /var/lib/nova
enabled_apis = osapi_compute
osapi_compute_workers = 1
compute_driver = libvirt.LibvirtDriver
vif_plugging_is_fatal = false
vif_plugging_timeout = 60
[api_database]
$(db nova_api)
[database]
$(db nova)
[conductor]
workers = 1
[scheduler]
workers = 1
[filter_scheduler]
enabled_filters = ComputeFilter,ImagePropertiesFilter,NUMATopologyFilter
[oslo_concurrency]
lock_path = /run/lock
[vnc]
server_listen = 127.0.0.1
[nova_sys_admin]
helper_command = privsep-helper
[vif_plug_linux_bridge_privileged]
helper_command = privsep-helper
[keystone_authtoken]
$(auth)
service_type = compute
[placement]
$(auth)
[neutron]
$(auth)
[libvirt]
virt_type = qemu
cpu_mode = custom
cpu_models = Nehalem
live_migration_scheme = ssh
END
  touch /etc/nova/{nova-compute,lab}.conf
}
# set_keys FILE 'KEY = VALUE'...: in a packaged file of ours, which has each as a comment.
set_keys() { for line in "${@:2}"; do sed -i "s|^#${line%% *} = .*|$line|" "/etc/pageferry/$1"; done; }
case $1 in
controller)
  configure
  sed -i 's/^bind-address.*/bind-address = 0.0.0.0\ninnodb_flush_log_at_trx_commit = 0/' /etc/mysql/mariadb.conf.d/50-server.cnf
  echo 'SERVER_ADDITIONAL_ERL_ARGS="+S 2 +sbwt none"' >>/etc/rabbitmq/rabbitmq-env.conf
  (systemctl start rabbitmq-server; rabbitmqctl -q add_user os x; rabbitmqctl -q set_permissions os '.*' '.*' '.*') &
  systemctl start mariadb
  for d in keystone placement glance neutron nova nova_api nova_cell0; do echo "create database $d character set utf8; grant all on $d.* to os@'%' identified by 'x';"; done | mysql
  export PYTHONWARNINGS=ignore
  (keystone-manage db_sync; for s in fernet credential; do keystone-manage ${s}_setup --keystone-user root --keystone-group root; done
   keystone-manage bootstrap --bootstrap-password x --bootstrap-{admin,internal,public}-url=http://$CONTROLLER:5000/v3 --bootstrap-region-id RegionOne) &
  placement-manage db sync & glance-manage db_sync &
  neutron-db-manage --config-file /etc/neutron/neutron.conf upgrade head &
  (nova-manage api_db sync; nova-manage cell_v2 map_cell0; nova-manage cell_v2 create_cell --name cell1; nova-manage db sync) &
  wait
  run keystone keystone-wsgi-public --port 5000; . ~/openrc
  until curl -s $CONTROLLER:5000 >/dev/null; do sleep 1; done
  for s in compute=8774/v2.1 placement=8778 image=9292 network=9696; do echo "service create --name ${s%=*} ${s%=*}"
    for i in public internal; do echo "endpoint create --region RegionOne ${s%=*} $i http://$CONTROLLER:${s#*=}"; done; done | openstack >/dev/null
  run placement placement-api --port 8778; run glance glance-api
  run neutron neutron-server --config-file /etc/neutron/neutron.conf
  until curl -s $CONTROLLER:8778 >/dev/null; do sleep 1; done
  for s in api conductor scheduler; do run "nova-$s" "nova-$s" --config-file /etc/nova/nova.conf; done ;;
compute)
  configure
  # The kernel may lack what its rules against spoofing need, and it would then never plug a port.
  ln -s /bin/true /usr/local/sbin/ebtables
  run neutron-agent neutron-linuxbridge-agent --config-file /etc/neutron/neutron.conf
  run nova-compute nova-compute --config-file=/etc/nova/{nova,nova-compute,lab}.conf ;;
populate)
  . ~/openrc
  until [ "$(openstack hypervisor list -f value 2>/dev/null | wc -l)" = 2 ]; do nova-manage cell_v2 discover_hosts 2>/dev/null; done
  # Any other size of disk would add zeros to a guest's, which it would count as wrong data.
  openstack >/dev/null <<END
network create --share --provider-network-type flat --provider-physical-network net net
subnet create --network net --no-dhcp --subnet-range 10.0.0.0/24 net
flavor create --ram 256 --disk 0 --vcpus 2 --property hw:mem_page_size=2MB huge
END
  ;;
native) # QEMU 7.2's own postcopy needs root, or a sysctl that is the whole machine's.
  printf '%s\n' 'user = "root"' 'group = "root"' >>/etc/libvirt/qemu.conf
  printf '%s\n' '[libvirt]' 'live_migration_permit_post_copy = true' >>/etc/nova/nova-compute.conf
  systemctl restart libvirtd nova-compute ;;
agent) # These hosts share their cores with each other and with the whole control plane.
  set_keys agent.toml "rate = '$2'" 'realtime = false' 'silence = "5s"' {pause,peer}'_timeout = "60s"'
  systemctl restart pageferry-agent ;;
planner)
  apt-get install -y --no-install-recommends /tmp/debs/pageferry-planner_*.deb
  pageferry certs planner east --dir pki --also $CONTROLLER
  pageferry certs operator alex --dir pki
  pageferry certs ca --dir etcd-pki
  pageferry certs host etcd --dir etcd-pki --also 127.0.0.1
  pageferry certs host client --dir etcd-pki
  install -D -m 640 -g pageferry-planner -t /etc/pageferry/etcd etcd-pki/{ca.crt,client.*}
  for end in crt key; do install -m 640 -g pageferry-planner pki/east*.$end /etc/pageferry/planner.$end; done
  run lab-etcd etcd --data-dir /run/etcd --client-cert-auth --trusted-ca-file ~/etcd-pki/ca.crt \
    --cert-file ~/etcd-pki/etcd.crt --key-file ~/etcd-pki/etcd.key --{listen,advertise}-client-urls=https://127.0.0.1:2379
  set_keys planner.toml 'cell = "east"' 'members = ["127.0.0.1"]'
  printf '%s\n' "planners = ['east=$CONTROLLER']" "tls.ca = '$HOME/pki/ca.crt'" \
    "tls.certificate = '$HOME/pki/alex.operator.crt'" "tls.key = '$HOME/pki/alex.operator.key'" >/etc/pageferry/fleet.toml
  systemctl start pageferry-planner ;;
member)
  set_keys agent.toml "planners = ['$CONTROLLER']" 'cell = "east"' "rack = '$ME'"
  systemctl restart pageferry-agent ;;
fleetlock)
  cd /etc/pageferry
  curl -fsS --cacert ca.crt --cert host.crt --key host.key -H 'fleet-lock-protocol: true' -d '{}' "https://$CONTROLLER:7431/v1/$2" ;;
plug)
  cd /sys/class/net
  ip link set tap* master brq* up ;;
esac
