"""What test_orders.py shares with other tests."""


from rig import wait_until


def await_rest(host, vm):
    def is_at_rest():
        return any(v.name == vm.name and v.state == "running" for v in host.api.call("ListVms").vms)

    wait_until(is_at_rest, "the VM to be free")
