<!-- What OpenStack's Nova gives to libvirt by default, with a volume and a config drive. -->
<domain type='qemu'>
  <name>g</name>
  <uuid>6f1c2a4e-93b7-4d58-a1e0-5c7d2b9f8a13</uuid>
  <metadata>
    <nova:instance xmlns:nova='http://openstack.org/xmlns/libvirt/nova/1.1'><nova:name>web</nova:name></nova:instance>
  </metadata>
  <memory>196608</memory>
  <vcpu>2</vcpu>
  <sysinfo type='smbios'>
    <system>
      <entry name='manufacturer'>OpenStack Foundation</entry>
      <entry name='product'>OpenStack Nova</entry>
      <entry name='version'>31.0.0</entry>
      <entry name='serial'>6f1c2a4e-93b7-4d58-a1e0-5c7d2b9f8a13</entry>
      <entry name='uuid'>6f1c2a4e-93b7-4d58-a1e0-5c7d2b9f8a13</entry>
      <entry name='family'>Virtual Machine</entry>
    </system>
  </sysinfo>
  <os><type machine='pc'>hvm</type>LINUX<boot dev='hd'/><smbios mode='sysinfo'/></os>
  <features><acpi/><apic/><vmcoreinfo/></features>
  <clock offset='utc'>
    <timer name='pit' tickpolicy='delay'/>
    <timer name='rtc' tickpolicy='catchup'/>
    <timer name='hpet' present='no'/>
  </clock>
  <cpu mode='host-model' match='exact'><topology sockets='2' cores='1' threads='1'/></cpu>
  <devices>
    <disk type='file' device='disk'>
      <driver name='qemu' type='raw' cache='none'/>
      <source file='FOLDER/g.disk'/>
      <target dev='vda' bus='virtio'/>
    </disk>
    <disk type='file' device='disk'>
      <driver name='qemu' type='qcow2' cache='none' io='native' discard='unmap'/>
      <source file='FOLDER/a.qcow2'/>
      <target dev='vdb' bus='virtio'/>
      <serial>7d1c9a52-0e3b-4f6a-8c21-b4e5d6f70918</serial>
      <alias name='ua-7d1c9a52-0e3b-4f6a-8c21-b4e5d6f70918'/>
    </disk>
    <disk type='file' device='cdrom'>
      <driver name='qemu' type='raw' cache='none'/>
      <source file='FOLDER/seed.iso'/>
      <target dev='hda' bus='ide'/>
    </disk>
    <interface type='bridge'>
      <mac address='fa:16:3e:11:22:33'/>
      <model type='virtio'/>
      <driver name='qemu' rx_queue_size='512'/>
      <source bridge='br0'/>
      <mtu size='1442'/>
      <target dev='tap09b11c53-8b'/>
    </interface>
    <serial type='pty'><log file='FOLDER/g.log' append='off'/></serial>
    <graphics type='vnc' autoport='yes' listen='127.0.0.1'/>
    <video><model type='virtio'/></video>
    <input type='tablet' bus='usb'/>
    <rng model='virtio'><backend model='random'>/dev/urandom</backend></rng>
    <controller type='usb' index='0'/>
    <memballoon model='virtio' autodeflate='on' freePageReporting='on'><stats period='10'/></memballoon>
  </devices>
</domain>
