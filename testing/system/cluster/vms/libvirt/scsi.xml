<!-- virtio-scsi with queues and an I/O thread, as Proxmox has it, and most of the other allowed devices. -->
<domain type='qemu'>
  <name>g</name>
  <genid/>
  <memory>196608</memory>
  <vcpu current='2'>4</vcpu>
  <iothreads>2</iothreads>
  <sysinfo type='smbios'>
    <bios><entry name='vendor'>Acme, Inc.</entry><entry name='release'>1.2</entry></bios>
    <system><entry name='serial'>a,file=/etc/shadow</entry></system>
    <baseBoard><entry name='manufacturer'>Acme</entry><entry name='location'>Café</entry></baseBoard>
    <chassis><entry name='asset'>rack 7</entry></chassis>
    <oemStrings><entry>one,path=/etc/shadow</entry><entry>two</entry></oemStrings>
  </sysinfo>
  <os><type machine='q35'>hvm</type>LINUX<smbios mode='sysinfo'/></os>
  <features><acpi/><apic/><vmport state='off'/><smm state='off'/><pmu state='off'/></features>
  <cpu>
    <model>Nehalem</model>
    <topology sockets='2' cores='2' threads='1'/>
    <feature policy='require' name='pclmuldq'/>
    <feature policy='disable' name='popcnt'/>
  </cpu>
  <devices>
    <controller type='scsi' model='virtio-scsi'><driver queues='4' iothread='1'/></controller>
    <controller type='usb' model='ich9-ehci1'/>
    <controller type='usb' model='ich9-uhci1'/>
    <controller type='usb' model='ich9-uhci2'/>
    <controller type='usb' model='ich9-uhci3'/>
    <controller type='sata' index='1'/>
    <controller type='virtio-serial' ports='8' vectors='4'/>
    <disk type='file'>
      <driver type='qcow2'/>
      <source file='FOLDER/a.qcow2'/>
      <target dev='sda' bus='scsi' rotation_rate='1'/>
      <serial>volume-a</serial><wwn>5000c50015ea71ac</wwn><vendor>Acme</vendor><product>Fast, large</product>
      <boot order='2'/>
    </disk>
    <disk type='file'>
      <driver type='qcow2' cache='directsync'/>
      <source file='FOLDER/b.qcow2'/>
      <target dev='sdb' bus='scsi'/>
      <blockio logical_block_size='512' physical_block_size='4096'/>
    </disk>
    <disk type='file' device='cdrom'><source file='FOLDER/seed.iso'/><target dev='sdd' bus='scsi'/></disk>
    <disk type='file' model='virtio-non-transitional'>
      <driver type='raw' cache='none' queues='1' queue_size='128' iothread='2'/>
      <source file='FOLDER/g.disk'/>
      <target dev='vda' bus='virtio'/>
      <boot order='1'/>
    </disk>
    <disk type='file' device='cdrom'><target dev='sdc' bus='sata'/></disk>
    <disk type='file'>
      <driver type='qcow2'/><source file='FOLDER/c.qcow2'/><target dev='sdh' bus='sata'/><serial>old</serial>
    </disk>
    <interface type='bridge'>
      <model type='virtio-transitional'/><driver name='qemu' queues='2'/><source bridge='br0'/><boot order='3'/>
    </interface>
    <interface type='bridge'><model type='e1000'/><source bridge='br0'/><rom enabled='no'/></interface>
    <interface type='bridge'><model type='e1000e'/><source bridge='br0'/></interface>
    <interface type='bridge'><model type='rtl8139'/><source bridge='br0'/></interface>
    <serial type='file'><source path='FOLDER/g.log'/></serial>
    <serial type='null'/>
    <console type='file'><source path='FOLDER/g.log'/><target type='serial'/></console>
    <console type='null'><target type='virtio'/></console>
    <channel type='null'><target type='virtio' name='org.example.0'/></channel>
    <video><model type='vga'/></video>
    <hub type='usb'/>
    <input type='tablet' bus='usb'/>
    <input type='keyboard' bus='usb'/>
    <input type='tablet' bus='virtio'/>
    <redirdev bus='usb' type='null'/>
    <sound model='ich9'/>
    <watchdog model='i6300esb' action='reset'/>
    <rng model='virtio'><rate bytes='1024' period='1000'/><backend model='builtin'/></rng>
    <panic model='isa'/>
  </devices>
</domain>
